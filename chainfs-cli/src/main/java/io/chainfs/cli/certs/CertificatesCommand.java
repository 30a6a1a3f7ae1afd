package io.chainfs.cli.certs;

import io.chainfs.cli.support.OutputOptions;
import io.chainfs.config.Setting;
import io.chainfs.config.TerminalText;
import io.chainfs.protocol.Role;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.bouncycastle.cert.X509CertificateHolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code certs} commands. */
@Command(
    name = "certs",
    description = "Create a cluster's CA and its node, admin and user certificates.",
    footer = {
      "  chainfs certs ca -d ~/chainfs-ca",
      "  chainfs certs node storage-0.example.com -d ~/chainfs-ca",
      "  chainfs certs user ingest --group logs -d ~/chainfs-ca"
    })
public final class CertificatesCommand {
  private static final Setting<Duration> VALIDITY =
      Setting.ofDuration("--validity", "730d", "The lifetime of a certificate.")
          .withRange("1s", "36500d");

  @Spec CommandSpec command;

  static final class DirectoryOption {
    @Option(
        names = {"-d", "--directory"},
        required = true,
        paramLabel = "DIRECTORY",
        description = "The CA's directory. Certificates are written to DIRECTORY/ROLE/NAME.")
    Path path;
  }

  static final class IssueOptions {
    @Mixin DirectoryOption directory;
    @Mixin OutputOptions output;

    @Parameters(paramLabel = "NAME", description = "The host name or user name.")
    String name;

    @Option(
        names = "--validity",
        paramLabel = "DURATION",
        description = "Default: ${DEFAULT-VALUE}, or until the CA expires.")
    String validity = VALIDITY.defaultText();

    @Option(
        names = {"-f", "--force"},
        description = "Replace the files of an existing certificate.")
    boolean force;

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    /** Without {@code option}, a renewal keeps the values of the replaced certificate. */
    List<String> resolveValues(
        Role role,
        String option,
        @Nullable List<String> arguments,
        Function<X509CertificateHolder, List<String>> extractor)
        throws IOException {
      if (arguments != null) {
        return arguments.equals(List.of("")) ? List.of() : arguments;
      }
      Path certificateFile =
          CertificateAuthority.getTlsDirectory(directory.path, role, name)
              .resolve(TlsContext.CERTIFICATE_FILE);
      if (!force || !Files.exists(certificateFile)) {
        return List.of();
      }
      List<String> values =
          extractor.apply(PemFiles.readObject(certificateFile, X509CertificateHolder.class));
      if (!values.isEmpty()) {
        printNotice(
            "keeping %s %s; %1$s '' removes them".formatted(option, String.join(",", values)));
      }
      return values;
    }

    private void printNotice(String message) {
      command.commandLine().getErr().println(TerminalText.escape("chainfs: " + message));
    }

    void issueCertificate(Role role, List<String> groups, List<String> hosts) throws IOException {
      CertificateRequest request =
          new CertificateRequest(role, name, groups, hosts, VALIDITY.parse(validity));
      Path tlsDirectory =
          CertificateAuthority.getTlsDirectory(directory.path.toAbsolutePath(), role, name);
      if (!force && Files.exists(tlsDirectory)) {
        throw new IOException(tlsDirectory + " already exists; --force replaces its files");
      }
      CertificateAuthority authority = CertificateAuthority.open(directory.path);
      if (authority.revokeRemovedGroups(request)) {
        printNotice(
            "revoked the certificates with a removed group; copy %s to every server and gateway"
                .formatted(authority.requireRevocationList()));
      }
      authority.issueCertificate(request);
      String property = TransportSettings.TLS_DIRECTORY + "=" + tlsDirectory;
      output.printReport(
          Map.of("tls_directory", tlsDirectory.toString()),
          writer -> writer.println(TerminalText.escape(property)));
    }
  }

  @Command(
      name = "ca",
      description = "Create the CA. An existing one is never overwritten.",
      footer = "  chainfs certs ca -d ~/chainfs-ca")
  void createAuthority(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--validity",
              paramLabel = "DURATION",
              defaultValue = "3650d",
              description = "Default: ${DEFAULT-VALUE}.")
          String validity)
      throws IOException {
    CertificateAuthority.create(directory.path, VALIDITY.parse(validity));
  }

  @Command(
      name = "node",
      description = "Issue a certificate for a metadata member or a storage node.",
      footer = "  chainfs certs node storage-0.example.com --host 192.0.2.10 -d ~/chainfs-ca")
  void issueNodeCertificate(
      @Mixin IssueOptions options,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              split = ",",
              description = "A DNS name or IP address, besides NAME, that HTTPS clients use.")
          @Nullable List<String> additionalHosts)
      throws IOException {
    List<String> hosts = new ArrayList<>(List.of(options.name));
    hosts.addAll(
        options.resolveValues(
            Role.NODE,
            "--host",
            additionalHosts,
            certificate ->
                CertificateRequest.extractHosts(certificate).stream()
                    .filter(host -> !host.equals(options.name))
                    .toList()));
    options.issueCertificate(Role.NODE, List.of(), hosts);
  }

  @Command(
      name = "admin",
      description = "Issue a certificate with access to all files and the admin commands.",
      footer = "  chainfs certs admin operator -d ~/chainfs-ca")
  void issueAdminCertificate(@Mixin IssueOptions options) throws IOException {
    options.issueCertificate(Role.ADMIN, List.of(), List.of());
  }

  @Command(
      name = "user",
      description = "Issue a certificate that is subject to file permissions.",
      footer = "  chainfs certs user ingest --group logs,analytics --validity 90d -d ~/chainfs-ca")
  void issueUserCertificate(
      @Mixin IssueOptions options,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              split = ",",
              description = "A group of the user.")
          @Nullable List<String> groups)
      throws IOException {
    options.issueCertificate(
        Role.USER,
        options.resolveValues(Role.USER, "--group", groups, CertificateRequest::extractGroups),
        List.of());
  }

  @Command(
      name = "revoke",
      description =
          "Add a certificate to crl.pem. Copy that file into each server's tls.directory, then run 'admin reload'.",
      footer = "  chainfs certs revoke ~/chainfs-ca/user/ingest/certificate.pem -d ~/chainfs-ca")
  void revokeCertificate(
      @Mixin DirectoryOption directory,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "FILE", description = "The certificate, in PEM format.")
          Path certificateFile)
      throws IOException {
    String listFile =
        CertificateAuthority.open(directory.path)
            .revokeCertificate(certificateFile)
            .toAbsolutePath()
            .toString();
    output.printReport(
        Map.of("revocation_list", listFile),
        writer -> writer.println(TerminalText.escape(listFile)));
  }

  @Command(
      name = "crl",
      description = "Print the CA's revocation list, even if it is empty.",
      footer = "  chainfs certs crl -d ~/new-ca >> /etc/chainfs/tls/crl.pem")
  void printRevocationList(@Mixin DirectoryOption directory) throws IOException {
    Path listFile = CertificateAuthority.open(directory.path).requireRevocationList();
    command.commandLine().getOut().append(Files.readString(listFile)).flush();
  }
}
