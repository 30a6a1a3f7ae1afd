package io.chainfs.metadata.state.snapshot;

import io.chainfs.metadata.message.FileIdGap;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.ArrayList;
import java.util.List;

/** Finds the file IDs that restores have skipped. Below feature level 5 they recorded none. */
public final class FileIdGaps {
  /** Bounds the seeks. A gap keeps this distance from the IDs that it was derived from. */
  private static final long STEP = 1 << 24;

  private FileIdGaps() {}

  /** Returns ascending ranges that contain no inode. */
  public static List<FileIdGap> findGaps(RecordStore records, long lastFileId) {
    Key prefix = Table.INODE_LINKS.prefix();
    List<FileIdGap> gaps = new ArrayList<>();
    for (long start = STEP; start < lastFileId; ) {
      long nextId =
          records
              .scan(Table.INODE_LINKS, Table.INODE_LINKS.createKey(start), prefix.getPrefixEnd(), 1)
              .stream()
              .mapToLong(row -> row.key().getLongAfter(prefix))
              .findFirst()
              .orElse(lastFileId);
      if (nextId - STEP > start) {
        gaps.add(FileIdGap.newBuilder().setStart(start).setLength(nextId - STEP - start).build());
      }
      start = nextId + STEP;
    }
    return gaps;
  }
}
