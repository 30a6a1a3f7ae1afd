package io.chainfs.transport.netty;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The certificate chain of an established TLS session, which may become invalid at any time. */
final class PeerCertificate implements PeerMonitor.Check {
  private final X509Certificate[] chain;
  private final List<String> certificateIds;
  private final Instant expiry;

  /** The credentials whose CA has last accepted the chain. */
  private volatile @Nullable TlsCredentials verifier;

  /** {@code verifier} has performed the handshake. Null verifies the chain again. */
  PeerCertificate(SSLSession session, @Nullable TlsCredentials verifier)
      throws SSLPeerUnverifiedException {
    this.verifier = verifier;
    chain =
        Arrays.stream(session.getPeerCertificates())
            .map(X509Certificate.class::cast)
            .toArray(X509Certificate[]::new);
    certificateIds = Arrays.stream(chain).map(RevocationList::getCertificateId).toList();
    expiry =
        Arrays.stream(chain)
            .map(certificate -> certificate.getNotAfter().toInstant())
            .min(Comparator.naturalOrder())
            .orElseThrow();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void verifyPeer(TlsCredentials credentials) throws CertificateException {
    if (Instant.now().isAfter(expiry)) {
      throw new CertificateException(
          "the certificate of '%s' expired at %s"
              .formatted(chain[0].getSubjectX500Principal(), expiry));
    }
    if (certificateIds.stream().anyMatch(credentials.revocations()::isRevoked)) {
      throw new CertificateException(
          "the certificate of '%s' is revoked".formatted(chain[0].getSubjectX500Principal()));
    }
    if (credentials != verifier) {
      // Each role authenticates as a client, so this check also fits a server.
      credentials.trustManager().checkClientTrusted(chain, "UNKNOWN");
      verifier = credentials;
    }
  }
}
