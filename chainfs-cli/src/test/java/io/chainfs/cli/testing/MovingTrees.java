package io.chainfs.cli.testing;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Walks trees in which a directory moves during each pass. */
public final class MovingTrees {
  private MovingTrees() {}

  public static List<String> walkTree(ChainFsClient client, int moveCount, int arrivalCount)
      throws IOException {
    String root = "/moving-" + moveCount + "-" + arrivalCount;
    for (int index = 0; index < arrivalCount; index++) {
      client.createDirectories(root + "-outside/" + index);
    }
    return walkTree(
        client,
        root,
        moveCount,
        unused -> {
          if (arrivalCount > 0) {
            client.rename(root + "-outside", root + "/arrivals");
          }
        });
  }

  /**
   * Returns the visited file names and the errors. The visit of each file moves the directory with
   * the remaining files between b and d, just before its listing, and the next file to a or c.
   */
  public static List<String> walkTree(
      ChainFsClient client, String root, int moveCount, IoConsumer<String> firstVisitAction)
      throws IOException {
    client.createDirectories(root + "/a");
    client.createDirectories(root + "/b");
    for (int index = 0; index <= moveCount; index++) {
      client.create(root + (index == 0 ? "/c/" : "/d/files/") + index).close();
    }
    List<String> events = new ArrayList<>();
    new RemotePath(client, root)
        .visitWholeTree(
            error -> events.add(error.getMessage()),
            status -> {
              if (status.directory() || status.getName().startsWith("upload-")) {
                return;
              }
              events.add(status.getName());
              int nextIndex = Integer.parseInt(status.getName()) + 1;
              if (nextIndex == 1) {
                firstVisitAction.accept(root);
              }
              if (nextIndex <= moveCount) {
                boolean backward = nextIndex % 2 == 1;
                String source = root + (backward ? "/d/files" : "/b/files");
                client.rename(
                    source + "/" + nextIndex, root + (backward ? "/a/" : "/c/") + nextIndex);
                client.rename(source, root + (backward ? "/b/files" : "/d/files"));
              }
            });
    return events;
  }
}
