package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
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

  /** Optional: the CA's certificate revocation list. */
  public static final String REVOCATION_FILE = "crl.pem";

  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);

  private final Path directory;
  private final Map<Channel, Certificate> peerCertificates = new ConcurrentHashMap<>();
  private volatile TlsCredentials credentials;

  TlsContext(Path directory) {
    this.directory = directory;
    credentials = TlsCredentials.load(directory);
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

  /** The inverse of {@link #parseSubject}. */
  public static String formatSubject(PeerIdentity identity) {
    StringBuilder subject =
        new StringBuilder("OU=" + identity.role() + ",CN=" + Rdn.escapeValue(identity.name()));
    identity.groups().forEach(group -> subject.insert(0, "O=" + Rdn.escapeValue(group) + ","));
    return subject.toString();
  }

  /** Returns the same credentials and trust for a server that does not use Netty. */
  public static SSLContext createJdkServerContext(Path directory) throws ChainFsException {
    TlsCredentials loaded = TlsCredentials.load(directory, SslProvider.JDK);
    if (parseSubject(loaded.subject()).role() != Role.NODE) {
      throw new ConfigurationException(
          "a server needs a node certificate, but %s=%s has subject '%s'"
              .formatted(TransportSettings.TLS_DIRECTORY, directory, loaded.subject()));
    }
    return ((JdkSslContext) loaded.serverContext()).context();
  }

  public Instant getExpiry() {
    return credentials.expiry();
  }

  public int getRevokedCount() {
    return credentials.revocations().getRevokedCount();
  }

  /**
   * Uses a server's current files for new connections, and closes those with revoked peers.
   *
   * @throws ConfigurationException if the files are invalid, in which case nothing changes
   */
  synchronized void reloadFiles() {
    TlsCredentials loaded = TlsCredentials.load(directory);
    Throwable error = loaded.findHandshakeError();
    if (error != null) {
      throw new ConfigurationException(
          "the files in %s=%s do not complete a handshake with each other: %s"
              .formatted(TransportSettings.TLS_DIRECTORY, directory, error.getMessage()),
          error);
    }
    credentials = loaded;
    peerCertificates.forEach(this::closeIfRevoked);
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return trackPeer(credentials.clientContext().newHandler(allocator));
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return trackPeer(credentials.serverContext().newHandler(allocator));
  }

  private SslHandler trackPeer(SslHandler handler) {
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                Channel channel = handler.handshakeFuture().getNow();
                Certificate certificate = handler.engine().getSession().getPeerCertificates()[0];
                peerCertificates.put(channel, certificate);
                channel.closeFuture().addListener(closure -> peerCertificates.remove(channel));
                // The handshake may have started before a reload.
                closeIfRevoked(channel, certificate);
              }
            });
    return handler;
  }

  private void closeIfRevoked(Channel channel, Certificate certificate) {
    if (credentials.revocations().isRevoked(certificate)) {
      LOG.warn(
          "Closing the connection with {}, whose certificate is revoked", channel.remoteAddress());
      channel.close();
    }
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
