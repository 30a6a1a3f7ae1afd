package io.chainfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.QuarantinedReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuarantineExportTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockEndsAtItsSealedLength(boolean sealedReplicaReadable, @TempDir Path directory)
      throws IOException {
    QuarantinedReplica stale = QuarantinedReplica.newBuilder().setLength(2000).build();
    QuarantinedReplica sealed =
        QuarantinedReplica.newBuilder().setLength(1000).setSealed(true).build();
    List<IOException> errors = new ArrayList<>();
    QuarantineExport export =
        new QuarantineExport(
            (replica, output) -> {
              if (replica.getSealed() && !sealedReplicaReadable) {
                throw new IOException("the node is down");
              }
              output.write(new byte[(int) replica.getLength()]);
            },
            directory,
            Set.of(),
            errors::add,
            warning -> {});

    assertThat(Path.of(export.exportBlock(List.of(stale, sealed)).file())).hasSize(1000);
    assertThat(errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesBeyondAStaleSealAreSaved(boolean exportedEarlier, @TempDir Path directory)
      throws IOException {
    QuarantinedReplica open = QuarantinedReplica.newBuilder().setLength(2000).build();
    QuarantinedReplica sealed =
        QuarantinedReplica.newBuilder().setLength(1000).setSealed(true).build();
    List<IOException> errors = new ArrayList<>();
    QuarantineExport export =
        new QuarantineExport(
            (replica, output) -> output.write(new byte[(int) replica.getLength()]),
            directory,
            Set.of(),
            errors::add,
            warning -> {});
    if (exportedEarlier) {
      QuarantineExport.ExportedBlock earlier = export.exportBlock(List.of(open));
      assertThat(Path.of(earlier.file())).hasSize(2000);
      assertThat(earlier.sealed()).isFalse();
    }

    QuarantineExport.ExportedBlock block = export.exportBlock(List.of(open, sealed));

    assertThat(Path.of(block.file())).hasSize(exportedEarlier ? 2000 : 1000);
    assertThat(block.sealed()).isTrue();
    assertThat(block.excessBytes()).isEqualTo(exportedEarlier ? 1000 : 0);
    assertThat(Path.of(block.unsealedFile()))
        .hasFileName("unsealed-0000000000000000000")
        .hasSize(2000);
    assertThat(errors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,0,2,0", "2,0,2,0", "3,0,3,1", "1,1000,2,1", "2,0,1,1"})
  void unreadableBlockIsAnErrorUnlessItIsPresumedUnwritten(
      int holderCount,
      long length,
      int retiredCount,
      int expectedErrorCount,
      @TempDir Path directory)
      throws IOException {
    List<QuarantinedReplica> replicas =
        LongStream.range(0, holderCount)
            .mapToObj(
                storageId ->
                    QuarantinedReplica.newBuilder()
                        .setStorageId(storageId)
                        .setLength(length)
                        .build())
            .toList();
    List<IOException> errors = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    QuarantineExport export =
        new QuarantineExport(
            (replica, output) -> {
              throw new IOException("the node is down");
            },
            directory,
            Set.copyOf(LongStream.range(0, retiredCount).boxed().toList()),
            errors::add,
            warnings::add);

    assertThat(export.exportBlock(replicas)).isNull();
    assertThat(errors).hasSize(expectedErrorCount);
    assertThat(warnings).hasSize(1 - expectedErrorCount);
  }
}
