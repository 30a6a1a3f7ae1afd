package io.chainfs.protocol;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLength;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and verifies block tokens: an expiry time, an HMAC, and for a read token optionally the
 * readable length. Not thread-safe.
 */
public final class BlockTokens {
  public static final int KEY_BYTES = 32;
  public static final Duration LIFETIME = Duration.ofHours(1);

  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 16;
  private static final int TOKEN_BYTES = Long.BYTES + SIGNATURE_BYTES;
  private static final byte READ_SCOPE = 1;
  private static final byte PIPELINE_SCOPE = 2;
  private static final byte LENGTH_SCOPE = 3;
  private static final byte LENGTH_QUERY_SCOPE = 4;

  /** Set in the signed scope if the user's name follows it. */
  private static final byte USER_FLAG = 0x40;

  private static final byte[] ANY_USER = {};

  private final List<ByteString> keys;
  private final List<Mac> macs;
  private final byte[] user;

  public BlockTokens(ByteString key) {
    this(List.of(key));
  }

  /** Signs with the first key, and accepts all. */
  public BlockTokens(List<ByteString> keys) {
    this(List.copyOf(keys), keys.stream().map(BlockTokens::createMac).toList(), ANY_USER);
  }

  private BlockTokens(List<ByteString> keys, List<Mac> macs, byte[] user) {
    this.keys = keys;
    this.macs = macs;
    this.user = user;
  }

  /**
   * Returns a view that signs tokens for only this user. It accepts those, and tokens for any user.
   * Nodes before release 0.6.0 refuse its tokens.
   */
  public BlockTokens bindToUser(String userName) {
    return new BlockTokens(keys, macs, userName.getBytes(StandardCharsets.UTF_8));
  }

  public List<ByteString> getKeys() {
    return keys;
  }

  public ByteString createReadToken(long blockId, long nowMillis) {
    return createToken(
        macs.get(0), user, READ_SCOPE, encodeLong(blockId), nowMillis + LIFETIME.toMillis());
  }

  /** Returns a token for the first {@code length} bytes. Nodes before release 0.5.0 refuse it. */
  public ByteString createPrefixToken(long blockId, long length, long nowMillis) {
    ByteString suffix = ByteString.copyFrom(encodeLong(length));
    return createToken(
            macs.get(0),
            user,
            READ_SCOPE,
            encodeBlock(blockId, suffix),
            nowMillis + LIFETIME.toMillis())
        .concat(suffix);
  }

  /** Returns a token that permits asking for the block's length, but not reading it. */
  public ByteString createLengthQueryToken(long blockId, long nowMillis) {
    return createToken(
        macs.get(0),
        user,
        LENGTH_QUERY_SCOPE,
        encodeLong(blockId),
        nowMillis + LIFETIME.toMillis());
  }

  /** Returns the pipeline with a token that covers its members, sources and stamps. */
  public Pipeline signPipeline(Pipeline pipeline, long nowMillis) {
    long expiryMillis = nowMillis + LIFETIME.toMillis();
    return pipeline.toBuilder()
        .setToken(
            createToken(macs.get(0), user, PIPELINE_SCOPE, encodePipeline(pipeline), expiryMillis))
        .build();
  }

  /** Returns the length with a signature, which proves to metadata that a node reported it. */
  public ReplicaLength signLength(long blockId, ReplicaLength length) {
    return length.toBuilder()
        .setSignature(
            createToken(
                macs.get(0), ANY_USER, LENGTH_SCOPE, encodeLength(blockId, length), Long.MAX_VALUE))
        .build();
  }

  public void verifyLength(long blockId, ReplicaLength length) throws ChainFsException {
    verifyToken(length.getSignature(), encodeLength(blockId, length), blockId, 0, LENGTH_SCOPE);
  }

  /** Returns how many bytes of the block the token covers. */
  public long verifyReadToken(ByteString token, long blockId, long nowMillis)
      throws ChainFsException {
    return verifyBlockToken(token, blockId, nowMillis, READ_SCOPE);
  }

  /** Also accepts a read token. */
  public void verifyLengthQueryToken(ByteString token, long blockId, long nowMillis)
      throws ChainFsException {
    verifyBlockToken(token, blockId, nowMillis, READ_SCOPE, LENGTH_QUERY_SCOPE);
  }

  public void verifyPipeline(Pipeline pipeline, long nowMillis) throws ChainFsException {
    verifyToken(
        pipeline.getToken(),
        encodePipeline(pipeline),
        pipeline.getBlockId(),
        nowMillis,
        PIPELINE_SCOPE);
  }

  private long verifyBlockToken(ByteString token, long blockId, long nowMillis, byte... scopes)
      throws ChainFsException {
    int suffixIndex = Math.min(token.size(), TOKEN_BYTES);
    ByteString suffix = token.substring(suffixIndex);
    verifyToken(
        token.substring(0, suffixIndex), encodeBlock(blockId, suffix), blockId, nowMillis, scopes);
    return suffix.isEmpty() ? Long.MAX_VALUE : suffix.asReadOnlyByteBuffer().getLong();
  }

  private void verifyToken(
      ByteString token, byte[] subject, long blockId, long nowMillis, byte... scopes)
      throws ChainFsException {
    long expiryMillis = token.size() == TOKEN_BYTES ? token.asReadOnlyByteBuffer().getLong() : 0;
    if (!isSigned(token, user, subject, expiryMillis, scopes)
        && !isSigned(token, ANY_USER, subject, expiryMillis, scopes)) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED, "invalid block token for blockId=" + blockId);
    }
    if (expiryMillis < nowMillis) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED, "expired block token for blockId=" + blockId);
    }
  }

  private boolean isSigned(
      ByteString token, byte[] userName, byte[] subject, long expiryMillis, byte[] scopes) {
    for (Mac mac : macs) {
      for (byte scope : scopes) {
        ByteString expected = createToken(mac, userName, scope, subject, expiryMillis);
        if (MessageDigest.isEqual(expected.toByteArray(), token.toByteArray())) {
          return true;
        }
      }
    }
    return false;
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

  private static ByteString createToken(
      Mac mac, byte[] userName, byte scope, byte[] subject, long expiryMillis) {
    if (userName.length == 0) {
      mac.update(scope);
    } else {
      mac.update((byte) (scope | USER_FLAG));
      mac.update(encodeLong(userName.length));
      mac.update(userName);
    }
    mac.update(encodeLong(expiryMillis));
    ByteBuffer token = ByteBuffer.allocate(TOKEN_BYTES).putLong(expiryMillis);
    return ByteString.copyFrom(token.put(mac.doFinal(subject), 0, SIGNATURE_BYTES).flip());
  }

  private static byte[] encodePipeline(Pipeline pipeline) {
    return pipeline.toBuilder().clearToken().build().toByteArray();
  }

  private static byte[] encodeLength(long blockId, ReplicaLength length) {
    return encodeBlock(blockId, length.toBuilder().clearSignature().build().toByteString());
  }

  private static byte[] encodeBlock(long blockId, ByteString suffix) {
    return ByteString.copyFrom(encodeLong(blockId)).concat(suffix).toByteArray();
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
