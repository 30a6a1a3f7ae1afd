package io.chainfs.metadata.log.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFormatVersionTest {
  @TempDir Path root;

  @Test
  void versionRisesAtLevel6AndOutlastsANewMemberId() throws IOException {
    Settings settings = Settings.of(Map.of("metadata.directory", root.toString()));
    try (MemberDirectory directory = MemberDirectory.open(settings)) {
      directory.createEmptyIncarnation("cluster", 0);
      directory.recordFeatureLevel(5);
      assertThat(readFormatVersion()).isEqualTo(2);

      directory.recordFeatureLevel(6);
      assertThat(readFormatVersion()).isEqualTo(3);
    }
    try (MemberDirectory directory = MemberDirectory.open(settings)) {
      directory.readIdentity();
      directory.createEmptyIncarnation("cluster", 0);
      assertThat(readFormatVersion()).isEqualTo(3);
    }
  }

  private int readFormatVersion() throws IOException {
    return MemberIdentity.read(root.resolve(MemberDirectory.IDENTITY_FILE_NAME)).formatVersion();
  }
}
