package io.chainfs.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.ContentVersion;
import io.chainfs.protocol.message.FileInfo;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionsTest {
  @ParameterizedTest
  @CsvSource({
    "7-1-4-8, true, true",
    "7-1-3-8, true, true",
    "7-1-2-5, true, true",
    "7-1-2-6, true, false",
    "7-1-1-1, true, false",
    "7-1-5-8, true, false",
    "7-1-3-a, true, false",
    "7-0-3-8, true, false",
    "6-1-3-8, true, false",
    "7-1-4-8, false, true",
    "7-1-3-8, false, false"
  })
  void rangeSelectsOnlyAKnownPrefix(String etag, boolean hasPrefix, boolean expectedSelection) {
    FileInfo.Builder file =
        FileInfo.newBuilder().setFileId(7).setTruncationCount(1).setEditCount(4);
    if (hasPrefix) {
      file.setOldestPrefix(ContentVersion.newBuilder().setEditCount(2).setLength(5));
    }
    Conditions conditions = new Conditions(Map.of("if-match", etag, "range", "bytes=0-"), "");

    assertThat(conditions.selectVersion(file.build(), 9).etag())
        .isEqualTo(expectedSelection ? etag : "7-1-4-9");
  }
}
