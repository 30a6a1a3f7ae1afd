package io.chainfs.gateway;

import io.chainfs.gateway.support.Exchange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Detects misspelled query parameters. HDFS ignores unknown names and its clients send some, so one
 * is refused only if the request lacks a parameter whose absence exposes, duplicates or mixes data.
 */
final class ParameterNames {
  private static final Map<String, List<String>> WEBHDFS_SAFEGUARDS =
      Map.of(
          "SETPERMISSION", List.of("permission"),
          "CREATE", List.of("permission"),
          "MKDIRS", List.of("permission"),
          "SETOWNER", List.of("owner", "group"),
          "APPEND", List.of("offset", "fileid"));

  private static final Map<String, List<String>> STREAM_SAFEGUARDS =
      Map.of(
          "APPEND",
          List.of("writer", "offset"),
          "FOLLOW",
          List.of("offset", "fileid", "truncationcount"),
          "FOLLOWDIRECTORY",
          List.of("cursor"),
          "WATCH",
          List.of("cursor"));

  /**
   * The names that clients of HDFS send with those operations, and the gateway's own. fsspec passes
   * its option {@code tempdir} with every upload, and a stray ampersand gives the empty name.
   */
  private static final Set<String> KNOWN_NAMES =
      Set.of(
          """
          op user.name doas delegation token noredirect data namenoderpcaddress excludedatanodes
          permission unmaskedpermission owner group overwrite createflag createparent recursive
          blocksize buffersize replication offset length fileid truncationcount events writer recover
          cursor tempdir
          """
              .split("\\s", -1));

  private ParameterNames() {}

  static void checkSpelling(Exchange exchange) {
    List<String> missingNames =
        (exchange.isStream() ? STREAM_SAFEGUARDS : WEBHDFS_SAFEGUARDS)
            .getOrDefault(exchange.getOperation(), List.of()).stream()
                .filter(name -> exchange.findParameter(name).isEmpty())
                .toList();
    for (String name : exchange.getParameterNames()) {
      if (!missingNames.isEmpty() && !KNOWN_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "the query parameter '%s' is unknown; remove it, or did you mean '%s'?"
                .formatted(name, String.join("' or '", missingNames)));
      }
    }
  }
}
