package io.chainfs.cli.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalTreeWalkTest {
  private final List<Path> visitedFiles = new ArrayList<>();
  private final List<IOException> errors = new ArrayList<>();

  @TempDir Path root;

  @BeforeEach
  void createTree() throws IOException {
    for (String name : List.of("one", "two")) {
      Files.writeString(Files.createDirectory(root.resolve(name)).resolve("file"), name);
    }
  }

  @Test
  void fileThatMovesIntoTheListedPartIsVisitedOnce() throws IOException {
    walkBesideMove("moved");

    assertThat(errors).isEmpty();
    assertThat(visitedFiles)
        .extracting(file -> file.getFileName().toString())
        .containsExactly("file", "moved");
  }

  @Test
  void fileThatReplacesAVisitedOneIsReported() throws IOException {
    walkBesideMove("file");

    assertThat(errors).singleElement().asString().contains("was replaced");
  }

  /** In each pass, the file moves from the third directory to the first, and then back. */
  @Test
  void fileThatMovesAgainstEveryPassIsVisitedOrReported(@TempDir Path tree) throws IOException {
    for (String name : List.of("a", "b", "c", "d")) {
      Files.createDirectory(tree.resolve(name));
    }
    List<Path> directories;
    try (Stream<Path> listing = Files.list(tree)) {
      directories = listing.toList();
    }
    Path unlisted = Files.createFile(directories.get(2).resolve("moving"));
    Path listed = directories.get(0).resolve("moving");
    Files.createFile(directories.get(1).resolve("trigger"));

    new LocalTreeWalk(
            tree,
            errors::add,
            (path, attributes) -> {
              if (attributes.isRegularFile() && visitedFiles.add(path)) {
                boolean early = path.startsWith(directories.get(1));
                Files.move(early ? unlisted : listed, early ? listed : unlisted);
                Files.createTempFile(directories.get(early ? 3 : 1), "trigger", "");
              }
            })
        .visitTree();

    if (errors.isEmpty()) {
      assertThat(visitedFiles)
          .as("the visits of the moving file")
          .anyMatch(file -> file.endsWith("moving"));
    }
  }

  @Test
  void watchReportsRemovalsButNoCreations() throws IOException {
    try (RemovalWatch watch = new RemovalWatch()) {
      assertThat(watch.watchDirectory(root.resolve("one"))).isFalse();
      assertThat(watch.watchDirectory(root.resolve("one"))).isTrue();
      for (int round = 0; round < 20; round++) {
        Path file = Files.createTempFile(root.resolve("one"), "new", "");
        assertThat(watch.pollRemovals()).isFalse();
        Files.move(file, root.resolve("two").resolve(file.getFileName()));
        assertThat(watch.pollRemovals()).isTrue();
      }
    }
  }

  @Test
  void continuousCreationsAreNoError() throws IOException {
    walkBesideArrivals(FileTime.from(Instant.now().plus(Duration.ofHours(1))));

    assertThat(errors).isEmpty();
  }

  @Test
  void olderFilesThatAppearInEveryPassAreReported() throws IOException {
    walkBesideArrivals(FileTime.fromMillis(0));

    assertThat(errors).singleElement().asString().contains("changed during every listing");
  }

  @Test
  void newFileInARenamedDirectoryIsReported() throws IOException {
    new LocalTreeWalk(
            root,
            errors::add,
            (path, attributes) -> {
              if (attributes.isRegularFile()
                  && visitedFiles.add(path)
                  && visitedFiles.size() == 2) {
                Path listed = visitedFiles.get(0);
                Files.createFile(listed.resolveSibling("last"));
                Files.move(requireNonNull(listed.getParent()), root.resolve("result"));
              }
            })
        .visitTree();

    assertThat(errors).singleElement().asString().contains("result/last was replaced or moved");
    assertThat(visitedFiles).hasSize(2);
  }

  /** Each visit of a file in the directory "one" adds another file there. */
  private void walkBesideArrivals(FileTime modificationTime) throws IOException {
    new LocalTreeWalk(
            root,
            errors::add,
            (path, attributes) -> {
              if (attributes.isRegularFile() && !path.endsWith("two/file")) {
                Files.setLastModifiedTime(
                    Files.createTempFile(root.resolve("one"), "new", ""), modificationTime);
              }
            })
        .visitTree();
  }

  /** The first visit of a file moves the other directory's file beside it. */
  private void walkBesideMove(String newName) throws IOException {
    new LocalTreeWalk(
            root,
            errors::add,
            (path, attributes) -> {
              if (attributes.isRegularFile()
                  && visitedFiles.add(path)
                  && visitedFiles.size() == 1) {
                Files.move(
                    root.resolve(path.endsWith("one/file") ? "two/file" : "one/file"),
                    path.resolveSibling(newName),
                    StandardCopyOption.ATOMIC_MOVE);
              }
            })
        .visitTree();
  }
}
