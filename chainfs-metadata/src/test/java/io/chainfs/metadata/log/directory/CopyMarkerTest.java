package io.chainfs.metadata.log.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyMarkerTest {
  @TempDir Path parent;
  private Path directory;

  @BeforeEach
  void createOriginal() throws IOException, InterruptedException {
    directory = Files.createDirectory(parent.resolve("original"));
    Files.createFile(directory.resolve("lock"));
    openMarker();
    writeAcknowledgments();
    // File times advance in ticks of up to 10 ms.
    Thread.sleep(30);
  }

  @Test
  void renamedDirectoryIsAnOriginal() throws IOException {
    directory = Files.move(directory, parent.resolve("renamed"));

    assertThat(openMarker().isCopy()).isFalse();
  }

  @Test
  void copyWithNewTimesStaysACopyUntilItIsCleared() throws IOException {
    Path copy = Files.createDirectory(parent.resolve("copy"));
    for (String name : List.of("lock", "origin", "acknowledged")) {
      Files.write(copy.resolve(name), Files.readAllBytes(directory.resolve(name)));
    }
    directory = copy;

    assertThat(openMarker().isCopy()).isTrue();
    CopyMarker marker = openMarker();
    assertThat(marker.isCopy()).isTrue();
    marker.setCopy(false);
    marker.store();
    assertThat(openMarker().isCopy()).isFalse();
  }

  /** This is what {@code rsync -a} does to the files that differ. */
  @Test
  void replacementOfChangedFilesIsACopyAlsoAfterLaterWrites() throws IOException {
    Path file = directory.resolve("acknowledged");
    Path saved = Files.copy(file, parent.resolve("saved"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(saved, file, StandardCopyOption.REPLACE_EXISTING);

    assertThat(openMarker().isCopy()).isTrue();
    writeAcknowledgments();
    assertThat(openMarker().isCopy()).isTrue();
  }

  @Test
  void directoryOfAnEarlierReleaseIsAnOriginal() throws IOException {
    Files.delete(directory.resolve("origin"));

    assertThat(openMarker().isCopy()).isFalse();
  }

  private void writeAcknowledgments() throws IOException {
    new AcknowledgmentFile(directory.resolve("acknowledged"), new AcknowledgmentFile.Position(1, 1))
        .close();
  }

  private CopyMarker openMarker() throws IOException {
    CopyMarker marker = new CopyMarker(directory.resolve("origin"), directory.resolve("lock"));
    marker.checkFileTimes(new IncarnationFiles(directory));
    return marker;
  }
}
