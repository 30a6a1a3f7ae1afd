package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 under the cluster's CA, through BoringSSL if it loads and otherwise the JDK. The
 * subject of a certificate has one CN (the name), one OU (the role) and one O per group.
 */
public final class TlsContext {
  public static final String CA_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";

  /** An unencrypted PKCS #8 key. */
  public static final String KEY_FILE = "key.pem";

  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);
  private static final String PROTOCOL = "TLSv1.3";

  private final SslContext clientContext;
  private final SslContext serverContext;
  private final Instant expiry;

  TlsContext(Path directory) {
    File ca = getReadableFile(directory, CA_FILE);
    File certificate = getReadableFile(directory, CERTIFICATE_FILE);
    File key = getReadableFile(directory, KEY_FILE);
    try {
      expiry = readExpiry(certificate);
      if (expiry.isBefore(Instant.now())) {
        throw new CertificateExpiredException(CERTIFICATE_FILE + " expired at " + expiry);
      }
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
    } catch (IOException | CertificateException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "invalid files in %s=%s: %s"
              .formatted(TransportSettings.TLS_DIRECTORY, directory, e.getMessage()),
          e);
    }
    if (!OpenSsl.isAvailable()) {
      LOG.warn(
          "TLS uses the slower JDK provider, because BoringSSL did not load: {}",
          String.valueOf(OpenSsl.unavailabilityCause()));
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
    } catch (NamingException | IllegalArgumentException e) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED,
          "certificate subject '%s' needs one CN, and one OU of user, admin or node"
              .formatted(subject),
          e);
    }
  }

  Instant getExpiry() {
    return expiry;
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContext.newHandler(allocator);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.newHandler(allocator);
  }

  private static Instant readExpiry(File certificateFile) throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(certificateFile.toPath())) {
      Certificate certificate = CertificateFactory.getInstance("X.509").generateCertificate(input);
      return ((X509Certificate) certificate).getNotAfter().toInstant();
    }
  }

  private static File getReadableFile(Path directory, String name) {
    Path file = directory.resolve(name);
    if (!Files.isReadable(file)) {
      throw new ConfigurationException(
          "%s=%s has no readable %s".formatted(TransportSettings.TLS_DIRECTORY, directory, name));
    }
    return file.toFile();
  }

  private static String getOnlyValue(List<Rdn> attributes, String type) throws NamingException {
    List<String> values = getValues(attributes, type);
    if (values.size() != 1) {
      throw new InvalidNameException(values.size() + " values of " + type);
    }
    return values.get(0);
  }

  /** One RDN can hold several attributes, as in {@code O=a+O=b}. */
  private static List<String> getValues(List<Rdn> rdns, String type) throws NamingException {
    List<String> values = new ArrayList<>();
    for (Rdn rdn : rdns) {
      Attribute attribute = rdn.toAttributes().get(type);
      for (int index = 0; attribute != null && index < attribute.size(); index++) {
        if (!(attribute.get(index) instanceof String value) || value.isEmpty()) {
          throw new InvalidNameException("a value of " + type + " is empty or not a string");
        }
        values.add(value);
      }
    }
    return List.copyOf(values);
  }
}
