package io.chainfs.simulation.invariant;

import io.chainfs.metadata.message.OpenFile;
import io.chainfs.simulation.cluster.SimulatedCluster;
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
