package io.chainfs.storage.access;

import io.chainfs.protocol.message.Authority;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cluster that a node has joined, which the store keeps as {@code name/uuid}.
 *
 * @param name empty until the node has joined a cluster
 * @param uuid also empty in a store of format version 1, until its first registration
 */
public record ClusterReference(String name, String uuid) {
  private static final Pattern PATTERN =
      Pattern.compile(
          "(.*)/(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})", Pattern.DOTALL);

  static ClusterReference parse(String text) {
    Matcher matcher = PATTERN.matcher(text);
    return matcher.matches()
        ? new ClusterReference(matcher.group(1), matcher.group(2))
        : new ClusterReference(text, "");
  }

  public static String format(Authority authority) {
    return authority.getClusterId() + "/" + authority.getClusterUuid();
  }

  boolean matches(Authority authority) {
    return (name.isEmpty() || name.equals(authority.getClusterId()))
        && (uuid.isEmpty() || uuid.equals(authority.getClusterUuid()));
  }
}
