package io.chainfs.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfiguredMountsTest {
  private static final String FSTAB =
      """
      # UUID=0 /commented ext4 defaults 0 0
      UUID=1 / ext4 defaults 0 1
      UUID=2 none swap sw 0 0\r

        UUID=3\t/mnt/disk1/   xfs nofail 0 2\r
      UUID=4 /mnt/disk2 xfs nofail 0 2
      UUID=5 /mnt/disk\\0403 xfs nofail 0 2
      """;
  private static final String MOUNTINFO =
      """
      1 0 8:1 / / rw - ext4 /dev/sda1 rw
      2 1 8:2 / /mnt/disk2 rw - xfs /dev/sdb rw
      3 1 8:3 / /mnt/disk1/inner rw - xfs /dev/sdc rw
      """;

  @ParameterizedTest
  @CsvSource({
    "/mnt/disk1, /mnt/disk1",
    "/mnt/disk1/chainfs, /mnt/disk1",
    "/mnt/disk 3/chainfs, /mnt/disk 3",
    "/mnt/disk1/inner/chainfs,",
    "/mnt/disk10/chainfs,",
    "/mnt/disk2/chainfs,",
    "/commented/chainfs,",
    "/var/lib/chainfs,"
  })
  void onlyAConfiguredMountThatIsAbsentIsMissing(String path, String expectedMountPoint)
      throws IOException {
    assertThat(
            ConfiguredMounts.parse(FSTAB)
                .findMissingMount(path, MountTable.parse(MOUNTINFO))
                .orElse(null))
        .isEqualTo(expectedMountPoint);
  }

  @Test
  void absentDirectoryIsResolvedThroughALink(@TempDir Path root) throws IOException {
    Path mountPoint = Files.createDirectory(root.resolve("disk")).toRealPath();
    Path link = Files.createSymbolicLink(root.resolve("link"), mountPoint);

    assertThat(
            ConfiguredMounts.parse("UUID=1 " + mountPoint + " xfs defaults")
                .findMissingMount(link.resolve("chainfs")))
        .contains(mountPoint.toString());
  }

  @Test
  void mutatedTableYieldsOnlyAbsolutePathsBelowTheRoot() {
    SplittableRandom random = new SplittableRandom(1);
    String alphabet = " \t\n\r#/\\047$";
    for (int trial = 0; trial < 5000; trial++) {
      StringBuilder text = new StringBuilder(FSTAB);
      random
          .ints(8, 0, text.length())
          .forEach(
              index -> text.setCharAt(index, alphabet.charAt(random.nextInt(alphabet.length()))));
      assertThat(ConfiguredMounts.parse(text.toString()).mountPoints())
          .allMatch(mountPoint -> mountPoint.startsWith("/") && !mountPoint.endsWith("/"));
    }
  }
}
