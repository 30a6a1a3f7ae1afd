package io.chainfs.metadata.state.store;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.StateSummary;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.UUID;

/**
 * The generated identity of a cluster. It is a hash of the random token key in the cluster's first
 * log entry, so every snapshot and backup has it, including those of format version 1.
 */
public final class ClusterIdentity {
  private record Derivation(ByteString tokenKey, String uuid) {}

  /** Every call and command needs the UUID, and deriving it takes two hashes. */
  private static volatile Derivation lastDerivation = new Derivation(ByteString.EMPTY, "");

  private ClusterIdentity() {}

  /** Returns an empty string until the first log entry is applied. */
  public static String getUuid(StateSummary summary) {
    if (!summary.getClusterUuid().isEmpty() || summary.getTokenKey().isEmpty()) {
      return summary.getClusterUuid();
    }
    Derivation derivation = lastDerivation;
    if (!derivation.tokenKey().equals(summary.getTokenKey())) {
      derivation = new Derivation(summary.getTokenKey(), deriveUuid(summary.getTokenKey()));
      lastDerivation = derivation;
    }
    return derivation.uuid();
  }

  private static String deriveUuid(ByteString tokenKey) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(tokenKey.toByteArray());
      return UUID.nameUUIDFromBytes(hash).toString();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  /** Returns the keys whose block tokens storage nodes accept, the signing key first. */
  public static List<ByteString> listTokenKeys(StateSummary summary) {
    return summary.getNextTokenKey().isEmpty()
        ? List.of(summary.getTokenKey())
        : List.of(summary.getTokenKey(), summary.getNextTokenKey());
  }
}
