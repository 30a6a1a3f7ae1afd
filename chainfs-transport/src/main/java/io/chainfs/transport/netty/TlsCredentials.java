package io.chainfs.transport.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.chainfs.config.ConfigurationException;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.KeySpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code tls.directory} at one time.
 *
 * @param clientOnlyProbe the client of {@link #findHandshakeError}, if the certificate cannot
 *     identify a server. It never connects to a peer.
 */
record TlsCredentials(
    SslContext clientContext,
    SslContext serverContext,
    @Nullable SslContext clientOnlyProbe,
    String subject,
    String certificateId,
    Instant expiry,
    List<X509Certificate> authorities,
    X509TrustManager trustManager,
    RevocationList revocations) {
  private static final Pattern PRIVATE_KEY_PEM =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");
  private static final String SERVER_AUTH_OID = "1.3.6.1.5.5.7.3.1";
  private static final String PROTOCOL = "TLSv1.3";

  /** The store exists only in memory. PKCS #12 would spend 100 ms per context on key derivation. */
  private static final String KEY_STORE_TYPE = "JKS";

  /**
   * Adds the directory's CRL to {@code revocations}. Throws {@link ConfigurationException} if a
   * file is missing or invalid.
   */
  static TlsCredentials load(
      Path directory, SslProvider serverProvider, RevocationList revocations) {
    File ca = getReadableFile(directory, TlsContext.CA_FILE);
    File certificate = getReadableFile(directory, TlsContext.CERTIFICATE_FILE);
    File key = getReadableFile(directory, TlsContext.KEY_FILE);
    try {
      List<X509Certificate> chain = readCertificates(certificate);
      X509Certificate ownCertificate = chain.get(0);
      Instant expiry = ownCertificate.getNotAfter().toInstant();
      if (expiry.isBefore(Instant.now())) {
        throw new CertificateExpiredException(
            TlsContext.CERTIFICATE_FILE + " expired at " + expiry);
      }
      List<X509Certificate> authorities = readCertificates(ca);
      RevocationList.checkComplete(
          revocations.addFile(directory.resolve(TlsContext.REVOCATION_FILE), authorities),
          authorities);
      if (revocations.isRevoked(RevocationList.getCertificateId(ownCertificate))) {
        throw new CertificateException(TlsContext.CERTIFICATE_FILE + " is revoked");
      }
      TrustManagerFactory trust = createTrustManagers(authorities, revocations);
      PrivateKey privateKey = readPrivateKey(key, ownCertificate.getPublicKey().getAlgorithm());
      List<String> usages = ownCertificate.getExtendedKeyUsage();

      return new TlsCredentials(
          createClientContext(privateKey, chain, trust),
          SslContextBuilder.forServer(privateKey, chain)
              .sslProvider(serverProvider)
              .keyStoreType(KEY_STORE_TYPE)
              .trustManager(trust)
              .protocols(PROTOCOL)
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          usages == null || usages.contains(SERVER_AUTH_OID)
              ? null
              : createClientContext(privateKey, chain, InsecureTrustManagerFactory.INSTANCE),
          ownCertificate.getSubjectX500Principal().getName(),
          RevocationList.getCertificateId(ownCertificate),
          expiry,
          authorities,
          (X509TrustManager) trust.getTrustManagers()[0],
          revocations);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "invalid files in %s=%s: %s"
              .formatted(TransportSettings.TLS_DIRECTORY, directory, e.getMessage()),
          e);
    }
  }

  /** Throws if peers refuse new connections with this certificate. */
  void verifyOwnCertificate() throws CertificateException {
    if (expiry.isBefore(Instant.now()) || revocations.isRevoked(certificateId)) {
      throw new CertificateException(
          "the certificate of this process, '%s', has expired or is revoked".formatted(subject));
    }
  }

  /** Throws if {@code current} has replaced this certificate. */
  void verifySameCertificate(TlsCredentials current) throws CertificateException {
    if (!certificateId.equals(current.certificateId)) {
      throw new CertificateException(
          "the certificate of this process, '%s', was replaced".formatted(subject));
    }
  }

  /** Also refuses what a valid CRL in {@code directory} names. */
  void addRevocations(Path directory) {
    try {
      revocations.addFile(directory.resolve(TlsContext.REVOCATION_FILE), authorities);
    } catch (IOException | GeneralSecurityException e) {
      // The failed reload has reported the invalid files.
    }
  }

  /**
   * Runs a handshake with itself, which fails if the CA, certificate and key do not match. If
   * {@code previous} could identify a server, these must too.
   */
  @Nullable Throwable findHandshakeError(TlsCredentials previous) {
    SslContext probe =
        clientOnlyProbe != null && previous.clientOnlyProbe != null
            ? clientOnlyProbe
            : clientContext;
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    EmbeddedChannel client = new EmbeddedChannel(probe.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.<Object>readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.<Object>readOutbound());
        }
      }
      return serverHandler.handshakeFuture().cause();
    } catch (DecoderException e) {
      return e;
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        channel.pipeline().close();
        channel.releaseOutbound();
      }
    }
  }

  private static SslContext createClientContext(
      PrivateKey key, List<X509Certificate> chain, TrustManagerFactory trust) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(key, chain)
        .keyStoreType(KEY_STORE_TYPE)
        .trustManager(trust)
        .protocols(PROTOCOL)
        // Servers are verified by role, not by host name: all nodes have the same privileges.
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  private static TrustManagerFactory createTrustManagers(
      List<X509Certificate> authorities, RevocationList revocations)
      throws GeneralSecurityException {
    PKIXBuilderParameters parameters =
        new PKIXBuilderParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()),
            null);
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(revocations);
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory;
  }

  private static List<X509Certificate> readCertificates(File file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file.toPath())) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException(file.getName() + " contains no certificate");
      }
      return certificates;
    }
  }

  /** Netty's reader loads Bouncy Castle if it is present, which delays a server's start. */
  private static PrivateKey readPrivateKey(File file, String algorithm)
      throws IOException, GeneralSecurityException {
    Matcher pem = PRIVATE_KEY_PEM.matcher(Files.readString(file.toPath(), ISO_8859_1));
    if (!pem.find()) {
      throw new KeyException(file.getName() + " holds no unencrypted PKCS #8 private key");
    }
    KeySpec spec = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1)));
    return KeyFactory.getInstance(algorithm).generatePrivate(spec);
  }

  private static File getReadableFile(Path directory, String name) {
    Path file = directory.resolve(name);
    if (!Files.isReadable(file)) {
      throw new ConfigurationException(
          "%s=%s has no readable %s; check that the file exists, and that its owner and mode let user=%s read it"
              .formatted(
                  TransportSettings.TLS_DIRECTORY,
                  directory,
                  name,
                  System.getProperty("user.name")));
    }
    return file.toFile();
  }
}
