package io.chainfs.cli.certs;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CertificatesCommandTest {
  private final StringWriter standardOutput = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();
  @TempDir private static Path directory;

  @BeforeAll
  static void createAuthority() throws IOException {
    CertificateAuthority.create(directory, Duration.ofDays(30));
  }

  @Test
  void subjectCarriesNameRoleAndGroups() throws Exception {
    assertThat(runCommand("user ingest --group logs,staff --group=données")).isZero();

    PeerIdentity identity =
        TlsContext.parseSubject(
            readCertificate("user/ingest/certificate.pem").getSubjectX500Principal().getName());

    assertThat(identity.name()).isEqualTo("ingest");
    assertThat(identity.role()).isEqualTo(Role.USER);
    assertThat(identity.groups()).containsExactlyInAnyOrder("logs", "staff", "données");
  }

  @Test
  void privateKeysAreReadableOnlyByTheirOwner() throws IOException {
    assertThat(runCommand("admin operator")).isZero();

    for (String keyFile : List.of("ca-key.pem", "admin/operator/key.pem")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(keyFile)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void authorityIsNeverOverwritten() throws IOException {
    String key = Files.readString(directory.resolve("ca-key.pem"));

    assertThat(runCommand("ca")).isEqualTo(1);

    assertThat(errorOutput.toString()).contains("already holds a CA");
    assertThat(directory.resolve("ca-key.pem")).hasContent(key);
  }

  @Test
  void certificateIsReplacedOnlyWithForce() throws Exception {
    assertThat(runCommand("user renewed")).isZero();
    X509Certificate original = readCertificate("user/renewed/certificate.pem");

    assertThat(runCommand("user renewed")).isEqualTo(1);
    assertThat(readCertificate("user/renewed/certificate.pem")).isEqualTo(original);
    assertThat(runCommand("user renewed --force")).isZero();
    assertThat(readCertificate("user/renewed/certificate.pem")).isNotEqualTo(original);
  }

  @ParameterizedTest
  @CsvSource({"user, --group, données", "node, --host, 2001:db8::1"})
  void renewalKeepsGroupsAndHostsUnlessTheOptionIsGiven(String role, String option, String value)
      throws Exception {
    String file = role + "/kept/certificate.pem";
    assertThat(runCommand(role + " kept")).isZero();
    List<?> plainNames = readNames(file);
    assertThat(runCommand(role + " kept --force " + option + " first," + value)).isZero();
    List<?> expectedNames = readNames(file);
    assertThat(expectedNames).isNotEqualTo(plainNames);

    assertThat(runCommand(role + " kept --force")).isZero();
    assertThat(readNames(file)).isEqualTo(expectedNames);
    assertThat(errorOutput.toString()).contains("keeping " + option + " first,");

    assertThat(runCommand(role + " kept --force " + option + "=")).isZero();
    assertThat(readNames(file)).isEqualTo(plainNames);
  }

  @Test
  void removalOfAGroupRevokesEveryCertificateThatHasIt() throws Exception {
    List<X509Certificate> certificates = new ArrayList<>();
    for (String groups : List.of("logs", "logs,staff", "logs,staff", "logs,staff", "logs")) {
      assertThat(errorOutput.toString()).doesNotContain("revoked");
      assertThat(runCommand("user demoted --force --group " + groups)).isZero();
      certificates.add(readCertificate("user/demoted/certificate.pem"));
    }

    X509CRLHolder list = PemFiles.readObject(directory.resolve("crl.pem"), X509CRLHolder.class);
    assertThat(certificates)
        .map(certificate -> list.getRevokedCertificate(certificate.getSerialNumber()) != null)
        .containsExactly(false, true, true, true, false);
    assertThat(errorOutput.toString()).contains("revoked", "crl.pem to every server");
  }

  @Test
  void startRefusesAListThatOmitsATrustedAuthority(@TempDir Path otherDirectory) throws Exception {
    assertThat(runCommand("node two-authorities")).isZero();
    CertificateAuthority other = CertificateAuthority.create(otherDirectory, Duration.ofDays(1));
    Files.delete(otherDirectory.resolve("crl.pem"));
    Path identity = directory.resolve("node/two-authorities");
    Files.write(
        identity.resolve("ca.pem"), Files.readAllBytes(otherDirectory.resolve("ca.pem")), APPEND);
    Files.write(identity.resolve("crl.pem"), Files.readAllBytes(other.requireRevocationList()));

    assertThatThrownBy(() -> TlsContext.createForJdkServer(identity))
        .hasMessageContainingAll("lacks the list of the trusted CA", "certs crl");

    assertThat(runCommand("crl")).isZero();
    Files.writeString(identity.resolve("crl.pem"), standardOutput.toString(), APPEND);
    TlsContext.createForJdkServer(identity).close();

    Files.write(identity.resolve("ca.pem"), Files.readAllBytes(directory.resolve("ca.pem")));
    assertThatThrownBy(() -> TlsContext.createForJdkServer(identity))
        .hasMessageContaining("which ca.pem lacks");
  }

  @Test
  void nodeCertificateNamesItsHostsAndExpiresWithTheAuthority() throws Exception {
    assertThat(runCommand("node storage-0.example.com --host 192.0.2.1")).isZero();

    X509Certificate certificate = readCertificate("node/storage-0.example.com/certificate.pem");

    assertThat(certificate.getSubjectAlternativeNames())
        .containsExactly(
            List.of(GeneralName.dNSName, "storage-0.example.com"),
            List.of(GeneralName.iPAddress, "192.0.2.1"));
    assertThat(certificate.getNotAfter()).isEqualTo(readCertificate("ca.pem").getNotAfter());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "user ../outside | invalid name '../outside'",
        "user a,OU=admin | invalid name",
        "user a --group b+OU=node | invalid group",
        "node a --host a:7400 | invalid host 'a:7400'",
        "user a --validity 90 | invalid value '90' for --validity"
      })
  void invalidArgumentIsUsageError(String arguments, String expectedMessage) {
    assertThat(runCommand(arguments)).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage).hasLineCount(1);
  }

  private int runCommand(String arguments) {
    standardOutput.getBuffer().setLength(0);
    return new CommandLine(new CertificatesCommand())
        .setExecutionExceptionHandler(new ErrorReporter())
        .setOut(new PrintWriter(standardOutput))
        .setErr(new PrintWriter(errorOutput))
        .execute(
            Stream.concat(Stream.of(arguments.split(" ")), Stream.of("-d", directory.toString()))
                .toArray(String[]::new));
  }

  private static List<?> readNames(String relativePath) throws Exception {
    X509Certificate certificate = readCertificate(relativePath);
    return List.of(
        certificate.getSubjectX500Principal(),
        String.valueOf(certificate.getSubjectAlternativeNames()));
  }

  private static X509Certificate readCertificate(String relativePath) throws Exception {
    return new JcaX509CertificateConverter()
        .getCertificate(
            PemFiles.readObject(directory.resolve(relativePath), X509CertificateHolder.class));
  }
}
