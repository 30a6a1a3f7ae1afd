package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.Revocations;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.naming.InvalidNameException;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 under the cluster's CA, through BoringSSL if it loads and otherwise the JDK. The
 * subject of a certificate has one CN (the name), one OU (the role) and one O per group.
 *
 * <p>Until it is closed, a context follows changes of its files, and closes the connections whose
 * peer has expired or is revoked. Thread-safe.
 */
public final class TlsContext implements AutoCloseable, Revocations {
  public static final String CA_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";

  /** An unencrypted PKCS #8 key. */
  public static final String KEY_FILE = "key.pem";

  /** Optional: the CA's certificate revocation list. */
  public static final String REVOCATION_FILE = "crl.pem";

  /** Written by the directory's processes: every revocation that they have seen. */
  public static final String KNOWN_REVOCATIONS_FILE = "known-revocations.txt";

  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);

  /** In a delegated subject, names the certificate that the delegating server has verified. */
  private static final String CERTIFICATE_ID = "certificateId";

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final ScheduledThreadPoolExecutor CHECK_EXECUTOR = createCheckExecutor();

  private final TlsDirectory directory;
  private final PeerMonitor peers;
  private final Future<?> periodicCheck;

  TlsContext(Path path) {
    this(new TlsDirectory(path, SslContext.defaultServerProvider()));
    if (!OpenSsl.isAvailable()) {
      LOG.warn(
          "TLS uses the slower JDK provider, because BoringSSL did not load: {}",
          String.valueOf(OpenSsl.unavailabilityCause()));
    }
  }

  private TlsContext(TlsDirectory directory) {
    this.directory = directory;
    peers = new PeerMonitor(directory::getCredentials);
    long intervalMillis = CHECK_INTERVAL.toMillis();
    periodicCheck =
        CHECK_EXECUTOR.scheduleWithFixedDelay(
            this::runPeriodicCheck, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns a context for a server that does not use Netty. */
  public static TlsContext createForJdkServer(Path path) throws ChainFsException {
    TlsDirectory directory = new TlsDirectory(path, SslProvider.JDK);
    String subject = directory.getCredentials().subject();
    if (parseSubject(subject).role() != Role.NODE) {
      throw new ConfigurationException(
          "a server needs a node certificate, but %s=%s has subject '%s'"
              .formatted(TransportSettings.TLS_DIRECTORY, path, subject));
    }
    return new TlsContext(directory);
  }

  /** Returns the identity in the peer's verified certificate. */
  public static PeerIdentity getPeerIdentity(SSLSession session) throws IOException {
    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
    return parseSubject(certificate.getSubjectX500Principal().getName())
        .withCertificateId(RevocationList.getCertificateId(certificate));
  }

  /** Converts a certificate's subject, in RFC 2253 syntax. */
  public static PeerIdentity parseSubject(String subject) throws ChainFsException {
    try {
      List<Rdn> attributes = new LdapName(subject).getRdns();
      Role role = Role.valueOf(getOnlyValue(attributes, "OU").toUpperCase(Locale.ROOT));
      return new PeerIdentity(
              getOnlyValue(attributes, "CN"), getValues(attributes, "O"), role, true)
          .withCertificateId(getValues(attributes, CERTIFICATE_ID).stream().findAny().orElse(""));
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
    if (!identity.certificateId().isEmpty()) {
      subject.append(',').append(CERTIFICATE_ID).append('=').append(identity.certificateId());
    }
    return subject.toString();
  }

  /** Returns the current context of {@link #createForJdkServer}, for one new connection. */
  public SSLContext getJdkServerContext() {
    return ((JdkSslContext) directory.getCredentials().serverContext()).context();
  }

  /**
   * Monitors the peer of a {@link #getJdkServerContext} session until the result has run.
   *
   * @param closer closes the connection, on any thread
   * @throws CertificateException if the peer is not trusted now, as a resumed session's may be
   */
  public Runnable monitorPeer(SSLSession session, Consumer<CertificateException> closer)
      throws IOException, CertificateException {
    return peers.addPeer(new PeerCertificate(session, /* verifier= */ null), closer);
  }

  String getSubject() {
    return directory.getCredentials().subject();
  }

  public Instant getExpiry() {
    return directory.getCredentials().expiry();
  }

  public int getRevokedCount() {
    return getCertificateIds().size();
  }

  @Override
  public Set<String> getCertificateIds() {
    return directory.getCredentials().revocations().getCertificateIds();
  }

  @Override
  public void addCertificateIds(Collection<String> certificateIds) {
    if (directory.getCredentials().revocations().addCertificateIds(certificateIds)) {
      peers.closeUntrustedPeers();
    }
  }

  @Override
  public void close() {
    periodicCheck.cancel(false);
  }

  /** Throws {@link ConfigurationException} if the files are invalid. The certificate then stays. */
  void reloadFiles() {
    directory.reloadFiles();
    peers.closeUntrustedPeers();
    directory.storeRevocations();
  }

  void reloadChangedFiles() {
    if (directory.reloadChangedFiles()) {
      peers.closeUntrustedPeers();
    }
  }

  /** The result tells whether the current certificate has been replaced. */
  BooleanSupplier createRenewalCheck() {
    String certificateId = directory.getCredentials().certificateId();
    return () -> !certificateId.equals(directory.getCredentials().certificateId());
  }

  SslHandler createClientHandler(ByteBufAllocator allocator, boolean closeOnRenewal) {
    TlsCredentials credentials = directory.getCredentials();
    return monitorHandshake(
        credentials.clientContext().newHandler(allocator), credentials, closeOnRenewal);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator, boolean closeOnRenewal) {
    TlsCredentials credentials = directory.getCredentials();
    return monitorHandshake(
        credentials.serverContext().newHandler(allocator), credentials, closeOnRenewal);
  }

  /** Applies this server's revocation list to the user on whose behalf a gateway acts. */
  void monitorDelegation(Channel channel, PeerIdentity user) throws ChainFsException {
    try {
      monitorChannel(
          channel,
          credentials -> {
            if (credentials.revocations().isRevoked(user.certificateId())) {
              throw new CertificateException(
                  "the certificate of user=%s is revoked".formatted(user.name()));
            }
          });
    } catch (CertificateException e) {
      throw new ChainFsException(ErrorCode.PERMISSION_DENIED, String.valueOf(e.getMessage()), e);
    }
  }

  private SslHandler monitorHandshake(
      SslHandler handler, TlsCredentials credentials, boolean closeOnRenewal) {
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                Channel channel = handler.handshakeFuture().getNow();
                try {
                  monitorChannel(
                      channel, new PeerCertificate(handler.engine().getSession(), credentials));
                  if (closeOnRenewal) {
                    monitorChannel(channel, credentials::verifySameCertificate);
                  }
                } catch (CertificateException | IOException e) {
                  failChannel(channel, e);
                }
              }
            });
    return handler;
  }

  private void monitorChannel(Channel channel, PeerMonitor.Check check)
      throws CertificateException {
    Runnable removal = peers.addPeer(check, error -> failChannel(channel, error));
    channel.closeFuture().addListener(closure -> removal.run());
  }

  /** After the exception, the last handler ignores the input that has already been read. */
  private static void failChannel(Channel channel, Exception cause) {
    channel.pipeline().fireExceptionCaught(new SSLException(cause));
  }

  private void runPeriodicCheck() {
    try {
      directory.reloadChangedFiles();
      peers.closeUntrustedPeers();
      directory.storeRevocations();
    } catch (RuntimeException e) {
      // An exception would cancel all later checks.
      LOG.error("Cannot check the certificates of open connections", e);
    }
  }

  private static ScheduledThreadPoolExecutor createCheckExecutor() {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("chainfs-certificates", /* daemon= */ true));
    executor.setRemoveOnCancelPolicy(true);
    executor.setKeepAliveTime(10 * CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    executor.allowCoreThreadTimeOut(true);
    return executor;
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
