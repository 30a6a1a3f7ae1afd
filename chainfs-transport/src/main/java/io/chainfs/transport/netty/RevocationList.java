package io.chainfs.transport.netty;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.CRL;
import java.security.cert.CRLException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;

/**
 * Refuses the certificates that a CA's CRL names. The JDK's own checker is not used, because it
 * refuses every certificate once the CRL is outdated, which would stop the cluster. Revocations
 * only accumulate, so an older or absent file undoes none. Thread-safe.
 */
final class RevocationList extends PKIXCertPathChecker {
  private final Set<String> certificateIds = ConcurrentHashMap.newKeySet();

  /** Adds the revocations of {@code file}, which may be absent, and returns its lists' issuers. */
  Set<X500Principal> addFile(Path file, List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    Set<X500Principal> issuers = new HashSet<>();
    if (Files.notExists(file)) {
      return issuers;
    }
    List<X509CRL> lists = new ArrayList<>();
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
                  () ->
                      new SignatureException(
                          "%s has a list of the CA '%s', which ca.pem lacks; add that CA to ca.pem, or remove its list"
                              .formatted(file.getFileName(), list.getIssuerX500Principal())))
              .getPublicKey());
      issuers.add(list.getIssuerX500Principal());
      for (X509CRLEntry entry :
          Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of())) {
        certificateIds.add(formatId(list.getIssuerX500Principal(), entry.getSerialNumber()));
      }
    }
    return issuers;
  }

  static String getCertificateId(X509Certificate certificate) {
    return formatId(certificate.getIssuerX500Principal(), certificate.getSerialNumber());
  }

  /** Returns whether any ID is new. */
  boolean addCertificateIds(Collection<String> addedIds) {
    return certificateIds.addAll(addedIds);
  }

  boolean isRevoked(String certificateId) {
    return certificateIds.contains(certificateId);
  }

  /** A list that omits a trusted CA may have overwritten that CA's revocations. */
  static void checkComplete(Set<X500Principal> issuers, List<X509Certificate> authorities)
      throws CRLException {
    for (X509Certificate authority : authorities) {
      if (!issuers.isEmpty() && !issuers.contains(authority.getSubjectX500Principal())) {
        throw new CRLException(
            "%s lacks the list of the trusted CA '%s'; concatenate the lists of all CAs, each of which 'chainfs certs crl -d CA_DIRECTORY' prints"
                .formatted(TlsContext.REVOCATION_FILE, authority.getSubjectX500Principal()));
      }
    }
  }

  Set<String> getCertificateIds() {
    return Collections.unmodifiableSet(certificateIds);
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolvedExtensions)
      throws CertPathValidatorException {
    if (isRevoked(getCertificateId((X509Certificate) certificate))) {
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

  /** Serial numbers are unique only within their issuer. */
  private static String formatId(X500Principal issuer, BigInteger serialNumber) {
    return "%08x-%x".formatted(issuer.getName(X500Principal.CANONICAL).hashCode(), serialNumber);
  }
}
