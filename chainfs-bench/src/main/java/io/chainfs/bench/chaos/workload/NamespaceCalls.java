package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.client.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the random namespace calls of the fault test and of the simulator. */
public final class NamespaceCalls {
  /**
   * All entries in a tree of content operations have this mode, as do the parents that a restore
   * creates.
   */
  public static final int OWNER_MODE = 0700;

  /**
   * Applies to each tested tree, where it must expire only the files that are given an old time.
   */
  public static final RetentionPolicy RETENTION = new RetentionPolicy(Duration.ofDays(3650), false);

  private static final List<String> PATHS = List.of("/a", "/b", "/c", "/a/x", "/a/y", "/b/x");

  private NamespaceCalls() {}

  public static NamespaceCall generateCall(
      RandomGenerator random, long callId, String directory, boolean contentOperations) {
    List<NamespaceOperation> operations =
        contentOperations
            ? NamespaceOperation.CONTENT_OPERATIONS
            : NamespaceOperation.TREE_OPERATIONS;
    NamespaceOperation operation = operations.get(random.nextInt(operations.size()));
    String path =
        switch (operation) {
          case LIST_DIRECTORY, GET_USAGE, SET_QUOTA ->
              random.nextBoolean() ? "" : choosePath(random);
          default -> choosePath(random);
        };
    String destination =
        switch (operation) {
          case RENAME, CONCAT -> choosePath(random);
          default -> "";
        };
    int mode = OWNER_MODE | (contentOperations ? 0 : random.nextInt(0100));
    return new NamespaceCall(
        callId, directory, operation, path, destination, mode, random.nextInt(30));
  }

  public static List<String> getPaths() {
    return PATHS;
  }

  private static String choosePath(RandomGenerator random) {
    return PATHS.get(random.nextInt(PATHS.size()));
  }
}
