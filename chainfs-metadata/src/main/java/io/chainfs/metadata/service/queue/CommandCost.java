package io.chainfs.metadata.service.queue;

import io.chainfs.metadata.message.Command;

/**
 * Estimates the time that a command takes to apply, in ordinary commands. Each new directory has an
 * event with its whole path, and the permissions of its ancestors.
 */
final class CommandCost {
  /** A command of this cost, which has a path of 64 components, queues with the bulk commands. */
  static final int MIN_BULK_COST = 17;

  private static final int SQUARED_DEPTH_PER_COST = 256;

  private CommandCost() {}

  /** Assumes that all directories that the command may create are missing. */
  static int estimateCost(Command command) {
    String path = getCreatedPath(command);
    long depth = 0;
    for (int index = path.indexOf('/'); index >= 0; index = path.indexOf('/', index + 1)) {
      depth++;
    }
    return (int) Math.min(Short.MAX_VALUE, 1 + depth * depth / SQUARED_DEPTH_PER_COST);
  }

  private static String getCreatedPath(Command command) {
    return switch (command.getOperationCase()) {
      case CREATE ->
          command.getCreate().getRequest().getCreateParents()
              ? command.getCreate().getRequest().getPath()
              : "";
      case CREATE_DIRECTORIES -> command.getCreateDirectories().getPath();
      case PUBLISH -> command.getPublish().getPath();
      case RESTORE_TRASH -> command.getRestoreTrash().getDestination();
      default -> "";
    };
  }
}
