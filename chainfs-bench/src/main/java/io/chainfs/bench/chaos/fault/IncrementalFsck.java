package io.chainfs.bench.chaos.fault;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.message.BlockProblem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An incremental fsck of one directory: it checks a suspected file until that file is healthy. */
public final class IncrementalFsck {
  private final ChainFsClient client;
  private final String directory;
  private final Set<String> suspectedPaths = new LinkedHashSet<>();

  public IncrementalFsck(ChainFsClient client, String directory) {
    this.client = client;
    this.directory = directory;
  }

  public void suspectAllFiles() throws IOException {
    String startAfter = "";
    boolean hasMore = true;
    while (hasMore) {
      var page = client.listDirectory(directory, startAfter, 0, LengthMode.SEALED);
      page.entries().stream()
          .filter(status -> !status.directory())
          .forEach(status -> suspectedPaths.add(status.path()));
      startAfter = page.nextStartAfter();
      hasMore = page.hasMore();
    }
  }

  /**
   * Describes up to {@code maxFileCount} files with a missing, corrupt or under-replicated block.
   */
  public List<String> findProblems(int maxFileCount) throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (var paths = suspectedPaths.iterator();
        paths.hasNext() && descriptions.size() < maxFileCount; ) {
      String path = paths.next();
      List<BlockProblem> problems = checkFile(path);
      if (problems.isEmpty()) {
        paths.remove();
      } else {
        BlockProblem first = problems.get(0);
        descriptions.add(
            "blockId=%d of %s has liveReplicaCount=%d corruptReplicaCount=%d"
                .formatted(
                    first.getBlockId(),
                    path,
                    first.getLiveReplicaCount(),
                    first.getCorruptReplicaCount()));
      }
    }
    return descriptions;
  }

  private List<BlockProblem> checkFile(String path) throws IOException {
    try {
      return client.getAdmin().checkFile(path).getProblemsList();
    } catch (PathNotFoundException deleted) {
      return List.of();
    }
  }
}
