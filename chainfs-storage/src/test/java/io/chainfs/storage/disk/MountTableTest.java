package io.chainfs.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class MountTableTest {
  private static final String ROOT = "20 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n";

  @Example
  void subvolumesOfOneBtrfsShareADevice() throws IOException {
    MountTable table =
        MountTable.parse(
            ROOT
                + "30 20 0:45 /@a /mnt/a rw - btrfs /dev/sdb rw,subvol=/@a\n"
                + "31 20 0:45 /@b /mnt/b rw - btrfs /dev/sdb rw,subvol=/@b\n");

    assertThat(List.of("/mnt/a/data", "/mnt/b"))
        .map(path -> table.findMount(path).orElseThrow().deviceId())
        .containsOnly("0:45");
    assertThat(getFileSystemPath(table, "/mnt/a/data")).isEqualTo("/@a/data");
    assertThat(getFileSystemPath(table, "/mnt/b")).isEqualTo("/@b");
    assertThat(getFileSystemPath(table, "/mnt/ab")).isEqualTo("/mnt/ab");
  }

  @Example
  void chrootWithoutAMountAtItsRootHasOnlyTheMountsBelowIt() throws IOException {
    MountTable table = MountTable.parse("30 20 8:16 / /disk rw - xfs /dev/sdb rw\n");

    assertThat(table.findMount("/data")).isEmpty();
    assertThat(getFileSystemPath(table, "/disk")).isEqualTo("/");
  }

  @Example
  void truncatedLineIsRefused() {
    assertThatThrownBy(() -> MountTable.parse("20 1 8:1 /\n")).hasMessageContaining("20 1 8:1 /");
  }

  @Property(seed = "1", tries = 300)
  void anyNameSurvivesTheKernelsEscapes(
      @ForAll("paths") String root,
      @ForAll("paths") String mountPoint,
      @ForAll("paths") String rest)
      throws IOException {
    MountTable table = MountTable.parse(ROOT + formatLine(30, 20, root, mountPoint));

    assertThat(getFileSystemPath(table, mountPoint + rest)).isEqualTo(root + rest);
  }

  @Property(seed = "2", tries = 300)
  void bareMountPointDiffersFromItsDisk(
      @ForAll("paths") String mountPoint, @ForAll("paths") String rest) throws IOException {
    MountTable mounted = MountTable.parse(ROOT + formatLine(30, 20, "/", mountPoint));

    assertThat(getFileSystemPath(mounted, mountPoint + rest)).isEqualTo(rest);
    assertThat(getFileSystemPath(MountTable.parse(ROOT), mountPoint + rest))
        .isEqualTo(mountPoint + rest);
  }

  /** The model: a path leads into the latest mount that covers it, in any order of the lines. */
  @Property(seed = "3", tries = 500)
  void laterMountHidesEverythingBelowItsMountPoint(
      @ForAll("mountSequences") List<String> mountPoints,
      @ForAll("shortPaths") String path,
      @ForAll Random random)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of(ROOT));
    for (int index = 0; index < mountPoints.size(); index++) {
      String mountPoint = mountPoints.get(index);
      int parentId = findLatestMountId(mountPoints.subList(0, index), mountPoint);
      lines.add(formatLine(21 + index, parentId, "/", mountPoint));
    }
    Collections.shuffle(lines, random);

    assertThat(MountTable.parse(String.join("", lines)).findMount(path).orElseThrow().id())
        .isEqualTo(Integer.toString(findLatestMountId(mountPoints, path)));
  }

  @Property(seed = "4", tries = 500)
  void arbitraryTextIsRefusedOrSearchedToAnEnd(@ForAll("noise") String text) {
    try {
      MountTable.parse(text)
          .findMount("/1/2")
          .ifPresent(mount -> assertThat(mount.getFileSystemPath("/1/2")).isNotEmpty());
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining("fewer than 5 fields");
    }
  }

  @Provide
  Arbitrary<String> paths() {
    return createPaths(
        Arbitraries.strings().withChars("a04 \t\n\r\\$-#é").ofMinLength(1).ofMaxLength(6));
  }

  @Provide
  Arbitrary<String> shortPaths() {
    return createPaths(Arbitraries.of("a", "ab"));
  }

  @Provide
  Arbitrary<List<String>> mountSequences() {
    return shortPaths().list().ofMaxSize(8);
  }

  @Provide
  Arbitrary<String> noise() {
    return Arbitraries.of("1 ", "2 ", "/ ", "/1 ", " ", "\\", "\\777", "\n")
        .list()
        .ofMaxSize(30)
        .map(tokens -> String.join("", tokens));
  }

  private static Arbitrary<String> createPaths(Arbitrary<String> names) {
    return names.list().ofMinSize(1).ofMaxSize(3).map(list -> "/" + String.join("/", list));
  }

  private static int findLatestMountId(List<String> mountPoints, String path) {
    int index = mountPoints.size() - 1;
    while (index >= 0 && !(path + "/").startsWith(mountPoints.get(index) + "/")) {
      index--;
    }
    return 21 + index;
  }

  private static String formatLine(int id, int parentId, String root, String mountPoint) {
    return "%d %d 8:%d %s %s rw - xfs /dev/sdb rw\n"
        .formatted(id, parentId, id, escape(root), escape(mountPoint));
  }

  private static String escape(String path) {
    return path.chars()
        .mapToObj(
            code ->
                " \t\n\\#".indexOf(code) >= 0 ? "\\%03o".formatted(code) : Character.toString(code))
        .collect(Collectors.joining());
  }

  private static String getFileSystemPath(MountTable table, String path) {
    return table.findMount(path).orElseThrow().getFileSystemPath(path);
  }
}
