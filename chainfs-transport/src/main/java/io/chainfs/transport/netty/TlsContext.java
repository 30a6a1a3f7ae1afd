package io.chainfs.transport.netty;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.config.ConfigurationException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * Mutual TLS 1.3 under the cluster's CA, through BoringSSL if it loads and otherwise the JDK. The
 * subject of a certificate has one CN (the name), one OU (the role) and one O per group.
 */
public final class TlsContext {
  public static final String CA_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";

  /** An unencrypted PKCS #8 key. */
  public static final String KEY_FILE = "key.pem";

  private static final String PROTOCOL = "TLSv1.3";

  private final SslContext clientContext;
  private final SslContext serverContext;

  TlsContext(Path directory) {
    File ca = getReadableFile(directory, CA_FILE);
    File certificate = getReadableFile(directory, CERTIFICATE_FILE);
    File key = getReadableFile(directory, KEY_FILE);
    try {
      // Servers are verified by role, not by host name: all nodes have the same privileges.
      clientContext =
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(ca)
              .protocols(PROTOCOL)
              .endpointIdentificationAlgorithm(null)
              .build();
      serverContext =
          SslContextBuilder.forServer(certificate, key)
              .trustManager(ca)
              .protocols(PROTOCOL)
              .clientAuth(ClientAuth.REQUIRE)
              .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "invalid files in %s=%s: %s"
              .formatted(TransportSettings.TLS_DIRECTORY, directory, e.getMessage()),
          e);
    }
  }

  /** Returns the identity in the peer's verified certificate. */
  public static PeerIdentity getPeerIdentity(SSLSession session) throws IOException {
    return parseSubject(session.getPeerPrincipal().getName());
  }

  /** Converts a certificate's subject, in RFC 2253 syntax. */
  public static PeerIdentity parseSubject(String subject) throws ChainFsException {
    try {
      List<Rdn> attributes = new LdapName(subject).getRdns();
      Role role = Role.valueOf(getOnlyValue(attributes, "OU").toUpperCase(Locale.ROOT));
      return new PeerIdentity(
          getOnlyValue(attributes, "CN"), getValues(attributes, "O"), role, true);
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED,
          "certificate subject '%s' needs one CN, and one OU of user, admin or node"
              .formatted(subject),
          e);
    }
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContext.newHandler(allocator);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.newHandler(allocator);
  }

  private static File getReadableFile(Path directory, String name) {
    Path file = directory.resolve(name);
    if (!Files.isReadable(file)) {
      throw new ConfigurationException(
          "%s=%s has no readable %s".formatted(TransportSettings.TLS_DIRECTORY, directory, name));
    }
    return file.toFile();
  }

  private static String getOnlyValue(List<Rdn> attributes, String type)
      throws InvalidNameException {
    List<String> values = getValues(attributes, type);
    if (values.size() != 1) {
      throw new InvalidNameException(values.size() + " values of " + type);
    }
    return values.get(0);
  }

  private static List<String> getValues(List<Rdn> attributes, String type) {
    return attributes.stream()
        .filter(attribute -> attribute.getType().equals(type))
        .map(attribute -> attribute.getValue().toString())
        .toList();
  }
}
