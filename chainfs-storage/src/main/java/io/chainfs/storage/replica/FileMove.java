package io.chainfs.storage.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeScan;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.storage.volume.WriteLatencyMeter;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the file of an open replica to another volume, and holds back its writes meanwhile.
 *
 * <p>A start that finds both files uses the longer one. So the copy gets its name only when it is
 * durable, and receives no new bytes until it is sure to be the longer one.
 */
final class FileMove {
  private interface Step {
    void run(Directory directory) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FileMove.class);

  private final EventLoop loop;
  private final ReplicaWriter writer;
  private final Volume source;
  private final VolumePartition target;
  private final String fileName;
  private final String temporaryName;
  private final long copySize;

  /** Exceeds {@link #copySize} after a failed write. */
  private long sourceSize;

  FileMove(EventLoop loop, ReplicaWriter writer, VolumePartition target) {
    this.loop = loop;
    this.writer = writer;
    this.target = target;
    source = writer.getReplica().getPartition().getVolume();
    fileName = writer.getReplica().getName().toOpen().toString();
    temporaryName = VolumeScan.PARTIAL_COPY_PREFIX + fileName;
    copySize = ReplicaFile.getPosition(writer.getContent().fileLength);
  }

  /** If the future fails, the replica has kept its file and volume. */
  CompletableFuture<Void> start() {
    int reservedBytes = writer.getLength();
    writer.startFileMove();
    target.getVolume().addUnwrittenBytes(reservedBytes);
    return runOnSource(this::measureSource)
        .thenCompose(unused -> runOnTarget(this::createCopy))
        .thenCompose(unused -> copyBytes(0))
        .thenCompose(unused -> runOnTarget(this::renameCopy))
        .whenComplete((unused, error) -> target.getVolume().addUnwrittenBytes(-reservedBytes))
        .thenRun(this::requireActiveReplica)
        .exceptionallyCompose(this::abortMove)
        .thenCompose(unused -> commitMove());
  }

  private void measureSource(Directory directory) throws IOException {
    try (DiskFile file = directory.open(fileName, Directory.Mode.READ)) {
      sourceSize = file.getSize();
    } catch (NoSuchFileException absent) {
      // The first write may have failed to create it. Otherwise copyBytes reports the error.
    }
  }

  private void createCopy(Directory directory) throws IOException {
    target.getVolume().createFileIfInodesRemain(directory, temporaryName);
  }

  private CompletableFuture<Void> copyBytes(long position) {
    requireActiveReplica();
    if (position == copySize) {
      return completedFuture(null);
    }
    ByteBuffer data =
        ByteBuffer.allocate((int) Math.min(StoredReplica.SCAN_READ_BYTES, copySize - position));
    return runOnSource(
            directory -> {
              try (DiskFile file = directory.open(fileName, Directory.Mode.READ)) {
                file.read(position, data);
              }
            })
        .thenCompose(unused -> writeToTarget(temporaryName, position, data.clear()))
        .thenCompose(unused -> copyBytes(position + data.capacity()));
  }

  private CompletableFuture<Void> writeToTarget(String name, long position, ByteBuffer data) {
    return runOnTarget(
        directory -> {
          try (DiskFile file = directory.open(name, Directory.Mode.APPEND)) {
            file.write(position, data);
            file.sync();
          }
        });
  }

  private void renameCopy(Directory directory) throws IOException {
    directory.rename(temporaryName, fileName);
    directory.sync();
    target.getVolume().setSpace(directory.getSpace());
  }

  private void requireActiveReplica() {
    if (writer.isRetired() || !writer.getReplica().isAvailable() || target.getVolume().isFailed()) {
      throw new CancellationException("the replica or the target is out of service");
    }
  }

  private CompletableFuture<Void> abortMove(Throwable cause) {
    LOG.info("Cannot move fileName={}: {}", fileName, cause.getMessage());
    writer.finishWrite();
    return runOnTarget(
            directory -> {
              directory.delete(temporaryName);
              directory.delete(fileName);
            })
        .thenCompose(unused -> CompletableFuture.failedFuture(cause));
  }

  private CompletableFuture<Void> commitMove() {
    LOG.info(
        "Moved fileName={} from the full directory {} to {}",
        fileName,
        source.getDisk().getName(),
        target.getVolume().getDisk().getName());
    writer.moveTo(target);
    return extendCopy()
        .thenRun(writer::finishWrite)
        .thenCompose(
            unused ->
                runStep(source, WorkClass.DELETION, this::deleteSource, source::recordError)
                    .exceptionally(error -> null));
  }

  /** Makes the copy longer than a source with a failed write. Retries until the replica ends. */
  private CompletableFuture<Void> extendCopy() {
    if (sourceSize <= copySize || writer.isRetired()) {
      return completedFuture(null);
    }
    return writeToTarget(fileName, sourceSize, ByteBuffer.allocate(1))
        .exceptionallyComposeAsync(
            error -> extendCopy(), retry -> loop.schedule(Volume.RETRY_DELAY, retry));
  }

  /** If this fails, a start after the replica's finalization or deletion removes the file. */
  private void deleteSource(Directory directory) throws IOException {
    directory.delete(fileName);
    directory.sync();
  }

  private CompletableFuture<Void> runOnSource(Step step) {
    return runStep(source, WorkClass.READ, step, writer.getReplica()::onCompactionError);
  }

  private CompletableFuture<Void> runOnTarget(Step step) {
    Volume volume = target.getVolume();
    WriteLatencyMeter.Sample sample = volume.getLatencyMeter().startSample(1);
    CompletableFuture<Void> result =
        runStep(volume, WorkClass.RECOVERY, step, volume::recordError)
            .whenComplete((unused, error) -> volume.getLatencyMeter().finishSample(sample))
            .copy();
    watchTargetFailure(result);
    return result;
  }

  /** A hung step takes the target out of service, and must not hold back the replica's writes. */
  private void watchTargetFailure(CompletableFuture<Void> result) {
    IOException failure = target.getVolume().getFailure();
    if (failure != null) {
      result.completeExceptionally(failure);
    } else if (!result.isDone()) {
      loop.schedule(Volume.RETRY_DELAY, () -> watchTargetFailure(result));
    }
  }

  private CompletableFuture<Void> runStep(
      Volume volume, WorkClass workClass, Step step, Consumer<IOException> errorHandler) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Disk.Task task =
        new Disk.Task() {
          @Override
          public void run(Directory directory) throws IOException {
            // The path of a failed volume may lead to its replacement.
            IOException failure = volume.getFailure();
            if (failure != null) {
              throw failure;
            }
            step.run(directory);
          }

          @Override
          public void complete(@Nullable IOException error) {
            if (error == null) {
              result.complete(null);
            } else {
              errorHandler.accept(error);
              result.completeExceptionally(error);
            }
          }
        };
    volume.submit(loop, workClass, () -> task);
    return result;
  }
}
