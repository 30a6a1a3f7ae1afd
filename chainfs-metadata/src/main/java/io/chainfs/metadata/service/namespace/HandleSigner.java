package io.chainfs.metadata.service.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.StateSummary;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs file handles, which prove that a user has opened a file. A signature outlasts one rotation
 * of the token key, and every response renews it. Not thread-safe.
 */
final class HandleSigner {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 16;

  /** Separates these signatures from block tokens, which have the same key. */
  private static final byte[] SCOPE = "file-handle".getBytes(UTF_8);

  private final Map<ByteString, Mac> macsByKey = new HashMap<>();

  ByteString createSignature(StateSummary summary, String user, long fileId) {
    return ByteString.copyFrom(computeSignature(summary.getTokenKey(), user, fileId));
  }

  boolean isValid(StateSummary summary, String user, long fileId, ByteString signature) {
    return isSignedWith(summary.getTokenKey(), user, fileId, signature)
        || isSignedWith(summary.getPreviousTokenKey(), user, fileId, signature);
  }

  private boolean isSignedWith(ByteString key, String user, long fileId, ByteString signature) {
    return !key.isEmpty()
        && signature.size() == SIGNATURE_BYTES
        && MessageDigest.isEqual(computeSignature(key, user, fileId), signature.toByteArray());
  }

  private byte[] computeSignature(ByteString key, String user, long fileId) {
    Mac mac = macsByKey.computeIfAbsent(key, HandleSigner::createMac);
    mac.update(SCOPE);
    mac.update(ByteBuffer.allocate(Long.BYTES).putLong(fileId).array());
    return Arrays.copyOf(mac.doFinal(user.getBytes(UTF_8)), SIGNATURE_BYTES);
  }

  private static Mac createMac(ByteString key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }
}
