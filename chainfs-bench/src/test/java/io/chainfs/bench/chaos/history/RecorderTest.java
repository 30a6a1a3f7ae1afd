package io.chainfs.bench.chaos.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.NodeStopped;
import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
  @Test
  void summarizesFlushesBeforeEventsThatDependOnThem(@TempDir Path directory) throws Exception {
    FileCall otherFileRead = new FileCall(2, FileOperation.READ, "/other");
    FileCall read = new FileCall(3, FileOperation.READ, "/log");
    NodeStopped outage = new NodeStopped("storage-0", NodeRole.STORAGE);
    List<Event> events = new ArrayList<>();
    try (HistoryFile file = new HistoryFile(directory.resolve("history"))) {
      Recorder recorder = new Recorder(file, entry -> events.add(entry.event()));
      WriterCounters writer =
          recorder.recordWriterOpened(new FileCall(1, FileOperation.CREATE, "/log"), 0);
      for (int length = 1; length <= 1000; length++) {
        writer.recordWriteCall(length);
        writer.recordFlushReturn(length);
      }
      recorder.recordFileEvent("/other", otherFileRead);
      recorder.recordFileEvent("/log", read);
      writer.recordWriteCall(1001);
      recorder.recordClusterEvent(outage);
      recorder.finishHistory();
    }
    assertThat(events)
        .containsExactly(
            new WriterOpened(1, 0),
            otherFileRead,
            new WriterProgress(1, 1000, 1000, 1000),
            read,
            new WriterProgress(1, 1001, 1000, 0),
            outage,
            new RunEnded());
  }
}
