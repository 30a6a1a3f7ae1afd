package io.chainfs.metadata.rpc;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The part of the namespace in which a response can show that an entry was deleted. The response
 * waits until the writers of such entries are fenced.
 *
 * @param paths the paths that a request names; an empty string is an unset field
 * @param depth how many levels below those paths the response can show an absence
 * @param fileId the file that a request selects in place of a path, or 0
 */
public record ResponseScope<Q>(
    Function<Q, List<String>> paths, int depth, ToLongFunction<Q> fileId, Success success) {

  /** What a success says about deletions. */
  public enum Success {
    /** Only what it shows within the paths and the depth. */
    SHOWS_PATHS,
    /** It confirms a deletion, so it also waits for those whose path is unknown. */
    CONFIRMS_DELETION,
    /** It is also the answer for a selected file that has been deleted. */
    COVERS_DELETED_FILE
  }

  static <Q> ResponseScope<Q> withoutPath() {
    return forSubtrees(request -> List.of());
  }

  static <Q> ResponseScope<Q> forSubtree(Function<Q, String> path) {
    return forSubtrees(request -> List.of(path.apply(request)));
  }

  static <Q> ResponseScope<Q> forSubtrees(Function<Q, List<String>> paths) {
    return new ResponseScope<>(paths, Integer.MAX_VALUE, request -> 0, Success.SHOWS_PATHS);
  }

  ResponseScope<Q> withDepth(int newDepth) {
    return new ResponseScope<>(paths, newDepth, fileId, success);
  }

  ResponseScope<Q> withFileId(ToLongFunction<Q> newFileId) {
    return new ResponseScope<>(paths, depth, newFileId, success);
  }

  ResponseScope<Q> withSuccess(Success newSuccess) {
    return new ResponseScope<>(paths, depth, fileId, newSuccess);
  }
}
