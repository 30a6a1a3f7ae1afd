package io.chainfs.transport.netty;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.CRL;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses the certificates that a CA's CRL names. The JDK's own checker is not used, because it
 * refuses every certificate once the CRL is outdated, which would stop the cluster.
 */
final class RevocationList extends PKIXCertPathChecker {
  private final List<X509CRL> lists = new ArrayList<>();

  /** An absent {@code file} revokes nothing. */
  RevocationList(Path file, List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    if (Files.notExists(file)) {
      return;
    }
    try (InputStream input = Files.newInputStream(file)) {
      for (CRL list : CertificateFactory.getInstance("X.509").generateCRLs(input)) {
        lists.add((X509CRL) list);
      }
    }
    if (lists.isEmpty()) {
      throw new IOException(file.getFileName() + " contains no CRL");
    }
    for (X509CRL list : lists) {
      list.verify(
          authorities.stream()
              .filter(
                  authority ->
                      authority.getSubjectX500Principal().equals(list.getIssuerX500Principal()))
              .findFirst()
              .orElseThrow(
                  () -> new SignatureException(file.getFileName() + " was issued by another CA"))
              .getPublicKey());
    }
  }

  boolean isRevoked(Certificate certificate) {
    return lists.stream().anyMatch(list -> list.isRevoked(certificate));
  }

  int getRevokedCount() {
    return lists.stream()
        .map(X509CRL::getRevokedCertificates)
        .filter(Objects::nonNull)
        .mapToInt(Set::size)
        .sum();
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolvedExtensions)
      throws CertPathValidatorException {
    if (isRevoked(certificate)) {
      throw new CertPathValidatorException("the certificate is revoked");
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
