package io.chainfs.cli.certs;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.support.PrivateDirectories;
import io.chainfs.protocol.Role;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's CA. Its directory also holds the issued certificates, under {@code ROLE/NAME}. */
public final class CertificateAuthority {
  static final String KEY_FILE = "ca-key.pem";

  /** Keeps a replaced certificate, so that it can be revoked. Older ones get a prefix. */
  private static final String PREVIOUS_CERTIFICATE_FILE = "previous-certificate.pem";

  /**
   * The JDK verifies the CA's signature on the event loop during a handshake, and does so much
   * faster for RSA than for ECDSA. See journal/tls.md.
   */
  private static final String SIGNATURE_ALGORITHM = "SHA256withRSA";

  private static final int RSA_KEY_BITS = 3072;
  private static final int EC_KEY_BITS = 256;
  private static final int SERIAL_NUMBER_BITS = 128;
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory, X509CertificateHolder certificate, PrivateKey key) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
  }

  /** Creates a CA, unless {@code directory} holds a CA's certificate or key. */
  public static CertificateAuthority create(Path directory, Duration validity) throws IOException {
    Path certificateFile = directory.resolve(TlsContext.CA_FILE);
    Path keyFile = directory.resolve(KEY_FILE);
    if (Files.exists(certificateFile) || Files.exists(keyFile)) {
      throw new IOException(directory + " already holds a CA, which is never overwritten");
    }
    try {
      KeyPair keys = generateKeys("RSA", RSA_KEY_BITS);
      X500Name subject = new X500Name("CN=ChainFS CA " + UUID.randomUUID());
      X509CertificateHolder certificate =
          createBuilder(subject, subject, keys.getPublic(), Instant.now().plus(validity))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
              .build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(keys.getPrivate()));
      PrivateDirectories.createDirectories(directory);
      // Exclusive creation lets only one of several concurrent commands continue.
      Files.createFile(keyFile);
      PemFiles.writeKey(keyFile, keys.getPrivate());
      PemFiles.writeCertificate(certificateFile, certificate);
      CertificateAuthority authority =
          new CertificateAuthority(directory, certificate, keys.getPrivate());
      authority.revokeCertificates(List.of());
      return authority;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a CA: " + e.getMessage(), e);
    }
  }

  public static CertificateAuthority open(Path directory) throws IOException {
    Path keyFile = directory.resolve(KEY_FILE);
    if (Files.notExists(keyFile)) {
      throw new IOException(keyFile + " does not exist; 'chainfs certs ca' creates a CA");
    }
    return new CertificateAuthority(
        directory,
        PemFiles.readObject(directory.resolve(TlsContext.CA_FILE), X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(PemFiles.readObject(keyFile, PrivateKeyInfo.class)));
  }

  /** Returns the value of {@code tls.directory} for one identity. */
  public static Path getTlsDirectory(Path authorityDirectory, Role role, String name) {
    return authorityDirectory.resolve(CertificateRequest.formatRole(role)).resolve(name);
  }

  /**
   * Creates or replaces the key and certificate of an identity, and returns their directory. The
   * certificate expires no later than the CA.
   */
  public Path issueCertificate(CertificateRequest request) throws IOException {
    Instant authorityExpiry = certificate.getNotAfter().toInstant();
    if (authorityExpiry.isBefore(Instant.now())) {
      throw new IOException("the CA in %s expired at %s".formatted(directory, authorityExpiry));
    }
    Instant requestedExpiry = Instant.now().plus(request.validity());
    Instant expiry = requestedExpiry.isBefore(authorityExpiry) ? requestedExpiry : authorityExpiry;
    try {
      KeyPair keys = generateKeys("EC", EC_KEY_BITS);
      X509CertificateHolder issued = signRequest(request, keys.getPublic(), expiry);
      Path tlsDirectory = getTlsDirectory(directory, request.role(), request.name());
      PrivateDirectories.createDirectories(tlsDirectory);
      PemFiles.writeCertificate(tlsDirectory.resolve(TlsContext.CA_FILE), certificate);
      Path revocationFile = directory.resolve(TlsContext.REVOCATION_FILE);
      if (Files.exists(revocationFile)) {
        copyRevocationList(PemFiles.readObject(revocationFile, X509CRLHolder.class), tlsDirectory);
      }
      Path previousFile = tlsDirectory.resolve(PREVIOUS_CERTIFICATE_FILE);
      if (Files.exists(previousFile)) {
        BigInteger serialNumber =
            PemFiles.readObject(previousFile, X509CertificateHolder.class).getSerialNumber();
        Files.move(
            previousFile,
            tlsDirectory.resolve("%x-%s".formatted(serialNumber, PREVIOUS_CERTIFICATE_FILE)),
            StandardCopyOption.REPLACE_EXISTING);
      }
      Path certificateFile = tlsDirectory.resolve(TlsContext.CERTIFICATE_FILE);
      if (Files.exists(certificateFile)) {
        Files.copy(certificateFile, previousFile);
      }
      PemFiles.writeKey(tlsDirectory.resolve(TlsContext.KEY_FILE), keys.getPrivate());
      PemFiles.writeCertificate(certificateFile, issued);
      return tlsDirectory;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Revokes the unexpired certificates of an identity that have a group which {@code request}
   * lacks, and returns whether there are any.
   */
  boolean revokeRemovedGroups(CertificateRequest request) throws IOException {
    List<X509CertificateHolder> outdated =
        listCertificates(getTlsDirectory(directory, request.role(), request.name())).stream()
            .filter(issued -> issued.getNotAfter().toInstant().isAfter(Instant.now()))
            .filter(
                issued ->
                    !Set.copyOf(request.groups())
                        .containsAll(CertificateRequest.extractGroups(issued)))
            .filter(issued -> issued.getIssuer().equals(certificate.getSubject()))
            .toList();
    Path listFile = directory.resolve(TlsContext.REVOCATION_FILE);
    if (Files.exists(listFile)) {
      X509CRLHolder list = PemFiles.readObject(listFile, X509CRLHolder.class);
      outdated =
          outdated.stream()
              .filter(issued -> list.getRevokedCertificate(issued.getSerialNumber()) == null)
              .toList();
    }
    if (!outdated.isEmpty()) {
      revokeCertificates(outdated);
    }
    return !outdated.isEmpty();
  }

  /** Like {@link #revokeCertificates}, for the certificate in a PEM file. */
  public Path revokeCertificate(Path certificateFile) throws IOException {
    X509CertificateHolder revoked =
        PemFiles.readObject(certificateFile, X509CertificateHolder.class);
    if (!revoked.getIssuer().equals(certificate.getSubject()) || revoked.equals(certificate)) {
      throw new IOException(
          "%s is not a node, admin or user certificate of the CA in %s"
              .formatted(certificateFile, directory));
    }
    return revokeCertificates(List.of(revoked));
  }

  /** Returns the revocation list's file. A CA of release 0.4.0 or earlier may not have one yet. */
  Path requireRevocationList() throws IOException {
    Path listFile = directory.resolve(TlsContext.REVOCATION_FILE);
    return Files.exists(listFile) ? listFile : revokeCertificates(List.of());
  }

  /**
   * Adds certificates to the revocation list, copies the list into the directory of every issued
   * identity, and returns the CA's own copy.
   */
  private Path revokeCertificates(List<X509CertificateHolder> certificates) throws IOException {
    Path listFile = directory.resolve(TlsContext.REVOCATION_FILE);
    // Without the lock, one of two concurrent revocations would be lost.
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("crl.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockFile.lock();
      Date now = Date.from(Instant.now());
      X509v2CRLBuilder builder =
          new X509v2CRLBuilder(certificate.getSubject(), now)
              .setNextUpdate(certificate.getNotAfter());
      X509CRLHolder previous =
          Files.exists(listFile) ? PemFiles.readObject(listFile, X509CRLHolder.class) : null;
      if (previous != null) {
        builder.addCRL(previous);
      }
      for (X509CertificateHolder revoked : certificates) {
        if (previous == null || previous.getRevokedCertificate(revoked.getSerialNumber()) == null) {
          builder.addCRLEntry(revoked.getSerialNumber(), now, CRLReason.unspecified);
        }
      }
      X509CRLHolder list =
          builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key));
      PemFiles.writeRevocationList(listFile, list);
      Files.walkFileTree(
          directory.toRealPath(),
          Set.of(),
          3,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              if (file.endsWith(TlsContext.CERTIFICATE_FILE)) {
                copyRevocationList(list, requireNonNull(file.getParent()));
              }
              return FileVisitResult.CONTINUE;
            }

            /** A process that uses an issued directory creates temporary files there. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error)
                throws IOException {
              if (error instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
              }
              throw error;
            }
          });
      return listFile;
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign the revocation list: " + e.getMessage(), e);
    }
  }

  /** Omits an empty list, so that a directory without one can trust a second CA as it is. */
  private static void copyRevocationList(X509CRLHolder list, Path tlsDirectory) throws IOException {
    if (!list.getRevokedCertificates().isEmpty()) {
      PemFiles.writeRevocationList(tlsDirectory.resolve(TlsContext.REVOCATION_FILE), list);
    }
  }

  /** Returns the current and the replaced certificates of an identity. */
  private static List<X509CertificateHolder> listCertificates(Path tlsDirectory)
      throws IOException {
    if (Files.notExists(tlsDirectory)) {
      return List.of();
    }
    Set<X509CertificateHolder> certificates = new HashSet<>();
    try (Stream<Path> paths = Files.list(tlsDirectory)) {
      for (Path file : paths.toList()) {
        if (file.toString().endsWith(TlsContext.CERTIFICATE_FILE)) {
          certificates.add(PemFiles.readObject(file, X509CertificateHolder.class));
        }
      }
    }
    return List.copyOf(certificates);
  }

  private X509CertificateHolder signRequest(
      CertificateRequest request, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPurposeId[] purposes =
        request.role() == Role.NODE
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), request.createSubject(), publicKey, expiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    if (!request.hosts().isEmpty()) {
      builder.addExtension(
          Extension.subjectAlternativeName, false, request.createAlternativeNames());
    }
    return builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(Instant.now().minus(MAX_CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static KeyPair generateKeys(String algorithm, int keyBits)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    return generator.generateKeyPair();
  }
}
