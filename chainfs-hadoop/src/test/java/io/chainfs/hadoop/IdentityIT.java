package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Role;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.Trash;
import org.apache.hadoop.fs.contract.ContractTestUtils;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Uses certificates whose names differ from Hadoop's login user. */
class IdentityIT {
  private static final Path PRIVATE_FILE = new Path("/files/private");
  private static final Path GROUP_FILE = new Path("/files/group");
  private static final Path LOGIN_USER_FILE = new Path("/files/login-user");

  private static TemporaryCluster cluster;
  private static Configuration aliceConfiguration;
  private static FileSystem admin;
  private static FileSystem alice;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TemporaryCluster.start(
            Paths.get("target"),
            new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, SharedCluster.SETTINGS, /* tls= */ true));
    admin = FileSystem.newInstance(createConfiguration(Role.ADMIN, "operator"));
    aliceConfiguration = createConfiguration(Role.USER, "alice");
    alice = FileSystem.newInstance(aliceConfiguration);
    admin.mkdirs(new Path("/user/alice"));
    admin.setOwner(new Path("/user/alice"), "alice", null);
    createFile(PRIVATE_FILE, "alice", "600");
    createFile(GROUP_FILE, "carol", "640");
    createFile(LOGIN_USER_FILE, UserGroupInformation.getLoginUser().getShortUserName(), "600");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (TemporaryCluster closingCluster = cluster) {
      admin.close();
      alice.close();
    }
  }

  @Test
  void accessUsesTheCertificate() throws IOException {
    FileContext context = FileContext.getFileContext(aliceConfiguration);

    alice.access(PRIVATE_FILE, FsAction.READ_WRITE);
    alice.access(GROUP_FILE, FsAction.READ);
    admin.access(PRIVATE_FILE, FsAction.READ_WRITE);
    context.access(PRIVATE_FILE, FsAction.READ_WRITE);
    assertThatThrownBy(() -> alice.access(GROUP_FILE, FsAction.WRITE))
        .isInstanceOf(AccessControlException.class);
    assertThatThrownBy(() -> context.access(LOGIN_USER_FILE, FsAction.READ))
        .isInstanceOf(AccessControlException.class);
    assertThatThrownBy(() -> alice.access(new Path("/absent"), FsAction.READ))
        .isInstanceOf(FileNotFoundException.class);
  }

  @Test
  void accessUsesTheGroupsOfARenewedCertificate() throws IOException {
    try (FileSystem renewed = FileSystem.newInstance(createConfiguration(Role.USER, "renewed"))) {
      renewed.access(GROUP_FILE, FsAction.READ);

      CertificateAuthority.open(cluster.getCluster().getDirectory().resolve("tls"))
          .issueCertificate(
              new CertificateRequest(
                  Role.USER, "renewed", List.of("staff"), List.of(), Duration.ofDays(1)));

      assertThatThrownBy(() -> renewed.access(GROUP_FILE, FsAction.READ))
          .isInstanceOf(AccessControlException.class);
    }
  }

  @Test
  void accessIgnoresACertificateWithoutItsKey() throws IOException {
    Configuration configuration = createConfiguration(Role.USER, "mismatched");
    var otherIdentity =
        CertificateAuthority.open(cluster.getCluster().getDirectory().resolve("tls"))
            .issueCertificate(
                new CertificateRequest(
                    Role.USER, "keyless", List.of("staff"), List.of(), Duration.ofDays(1)));
    try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
      Files.copy(
          otherIdentity.resolve("certificate.pem"),
          Paths.get(configuration.get("chainfs.tls.directory"), "certificate.pem"),
          StandardCopyOption.REPLACE_EXISTING);

      assertThat(ContractTestUtils.readUTF8(fileSystem, GROUP_FILE, 1)).isEqualTo("x");
      fileSystem.access(GROUP_FILE, FsAction.READ);
    }
  }

  @Test
  void newInstanceIgnoresAnInvalidCertificateOfARunningProcess() throws IOException {
    Configuration configuration = createConfiguration(Role.USER, "truncated");
    FileSystem.newInstance(configuration).close();
    Files.writeString(Paths.get(configuration.get("chainfs.tls.directory"), "certificate.pem"), "");

    try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
      assertThat(ContractTestUtils.readUTF8(fileSystem, GROUP_FILE, 1)).isEqualTo("x");
    }
  }

  @Test
  void locatedListingOmitsOnlyTheHostsOfAnUnreadableFile() throws IOException {
    assertThat(ContractTestUtils.toList(alice.listLocatedStatus(new Path("/files"))))
        .extracting(
            status ->
                status.getPath().getName() + "=" + status.getBlockLocations()[0].getHosts().length)
        .containsExactly("group=3", "login-user=0", "private=3");
  }

  @Test
  void trashNeedsNoWritableDirectory() throws IOException {
    Path file = new Path("/user/alice/file");
    alice.createNewFile(file);
    Configuration configuration = new Configuration(aliceConfiguration);
    configuration.setInt("fs.trash.interval", 60);

    assertThat(new Trash(alice, configuration).moveToTrash(file)).isTrue();
    assertThat(alice.listStatus(alice.getHomeDirectory())).isEmpty();
    // A user can restore only that user's entries.
    try (ChainFsClient client =
        ChainFsClient.connect(alice.getUri(), aliceConfiguration.getPropsWithPrefix("chainfs."))) {
      client.getTrash().restore(file.toString());
    }
    assertThat(alice.exists(file)).isTrue();
  }

  @Test
  void impersonationNeedsTheCertificateOfThatUser() throws Exception {
    UserGroupInformation loginUser = UserGroupInformation.getLoginUser();
    PrivilegedExceptionAction<String> readPrivateFile =
        () -> {
          try (FileSystem fileSystem = FileSystem.get(aliceConfiguration)) {
            return ContractTestUtils.readUTF8(fileSystem, PRIVATE_FILE, 1);
          }
        };

    for (UserGroupInformation bob :
        List.of(
            UserGroupInformation.createRemoteUser("bob"),
            UserGroupInformation.createProxyUser("bob", loginUser))) {
      assertThatThrownBy(() -> bob.doAs(readPrivateFile))
          .isInstanceOf(AccessControlException.class)
          .hasMessageContaining("user=bob");
    }
    assertThat(UserGroupInformation.createProxyUser("alice", loginUser).doAs(readPrivateFile))
        .isEqualTo("x");
  }

  @Test
  void adminCertificateActsWithThePermissionsOfTheImpersonatedUser() throws Exception {
    PrivilegedExceptionAction<FileSystem> connect = () -> FileSystem.newInstance(admin.getConf());

    try (FileSystem bob =
        UserGroupInformation.createUserForTesting("bob", new String[] {"logs"}).doAs(connect)) {
      assertThat(bob.getHomeDirectory().getName()).isEqualTo("bob");
      assertThat(ContractTestUtils.readUTF8(bob, GROUP_FILE, 1)).isEqualTo("x");
      assertThatThrownBy(() -> bob.open(PRIVATE_FILE)).isInstanceOf(AccessControlException.class);
    }
  }

  private static Configuration createConfiguration(Role role, String name) throws IOException {
    Configuration configuration = new Configuration();
    FileSystem.setDefaultUri(configuration, cluster.getCluster().getUri());
    configuration.set("fs.AbstractFileSystem.chainfs.impl", ChainFs.class.getName());
    configuration.set(
        "chainfs.tls.directory",
        CertificateAuthority.open(cluster.getCluster().getDirectory().resolve("tls"))
            .issueCertificate(
                new CertificateRequest(role, name, List.of("logs"), List.of(), Duration.ofDays(1)))
            .toString());
    return configuration;
  }

  private static void createFile(Path path, String owner, String mode) throws IOException {
    ContractTestUtils.createFile(admin, path, false, new byte[] {'x'});
    admin.setOwner(path, owner, "logs");
    admin.setPermission(path, new FsPermission(mode));
  }
}
