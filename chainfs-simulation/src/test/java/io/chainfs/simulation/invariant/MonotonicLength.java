package io.chainfs.simulation.invariant;

import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.history.WriterRecord;
import java.util.Collections;
import java.util.Comparator;

/** While a writer keeps its lease, no open or status is shorter than one that returned earlier. */
public record MonotonicLength(SimulatedCluster cluster) implements HistoryListener {
  @Override
  public void onLengthReturned(ReaderRecord reader, long length) {
    WriterRecord writer = reader.file().getWriters().get(reader.latestEpoch());
    if (length < reader.observedLength() && holdsLease(writer)) {
      throw new Violation(
          this,
          "a reader saw length=%d after another had seen length=%d under %s"
              .formatted(length, reader.observedLength(), writer));
    }
  }

  /** A reader fails with this code when the file ends below a length that it has seen. */
  @Override
  public void onCallFailed(FileRecord file, ChainFsException error) {
    if (error.getCode() == ErrorCode.STALE_STAMP
        && file.getWriters().size() == 1
        && holdsLease(file.getWriters().firstEntry().getValue())) {
      throw new Violation(
          this,
          "the first writer of %s has its lease, but a reader failed: %s"
              .formatted(file, error.getMessage()));
    }
  }

  private boolean holdsLease(WriterRecord writer) {
    OpenFile file =
        Collections.max(
                cluster.getMetadataHosts(),
                Comparator.comparingLong(member -> member.getStore().getAppliedIndex()))
            .readState()
            .getOpenFiles()
            .get(writer.getHandle().getFileId());
    return file != null && file.getLeaseEpoch() == writer.getEpoch();
  }
}
