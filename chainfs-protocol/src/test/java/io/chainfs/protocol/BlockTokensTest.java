package io.chainfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import org.junit.jupiter.api.Test;

class BlockTokensTest {
  private static final long NOW_MILLIS = 1_000_000;

  private final BlockTokens tokens = new BlockTokens(ByteString.copyFromUtf8("key"));

  @Test
  void readTokenIsValidForOneBlockKeyAndLifetime() throws Exception {
    ByteString token = tokens.createReadToken(7, NOW_MILLIS);
    long expiryMillis = NOW_MILLIS + BlockTokens.LIFETIME.toMillis();
    BlockTokens otherKey = new BlockTokens(ByteString.copyFromUtf8("other key"));

    tokens.verifyReadToken(token, 7, expiryMillis);
    assertThatThrownBy(() -> tokens.verifyReadToken(token, 7, expiryMillis + 1))
        .hasMessageContaining("expired");
    assertThatThrownBy(() -> tokens.verifyReadToken(token, 8, NOW_MILLIS))
        .hasMessageContaining("invalid");
    assertThatThrownBy(() -> otherKey.verifyReadToken(token, 7, NOW_MILLIS))
        .hasMessageContaining("invalid");
    assertThatThrownBy(() -> tokens.verifyReadToken(ByteString.EMPTY, 7, NOW_MILLIS))
        .hasMessageContaining("invalid");
  }

  @Test
  void prefixTokenIsValidOnlyWithItsLength() throws Exception {
    ByteString token = tokens.createPrefixToken(7, 100, NOW_MILLIS);
    int suffixIndex = token.size() - Long.BYTES;
    ByteString longerSuffix = tokens.createPrefixToken(7, 200, NOW_MILLIS).substring(suffixIndex);

    assertThat(tokens.verifyReadToken(token, 7, NOW_MILLIS)).isEqualTo(100);
    assertThatThrownBy(
            () ->
                tokens.verifyReadToken(
                    token.substring(0, suffixIndex).concat(longerSuffix), 7, NOW_MILLIS))
        .hasMessageContaining("invalid");
    for (int size = 0; size < token.size(); size++) {
      ByteString prefix = token.substring(0, size);
      assertThatThrownBy(() -> tokens.verifyReadToken(prefix, 7, NOW_MILLIS))
          .hasMessageContaining("invalid");
    }
  }

  @Test
  void pipelineTokenCoversMembersAndIsNotAReadToken() throws Exception {
    Pipeline signed =
        tokens.signPipeline(Pipeline.newBuilder().setBlockId(7).setStamp(9).build(), NOW_MILLIS);
    Pipeline redirected =
        signed.toBuilder().addMembers(ReplicaLocation.newBuilder().setAddress("other:1")).build();
    Pipeline withReadToken =
        signed.toBuilder().setToken(tokens.createReadToken(7, NOW_MILLIS)).build();

    tokens.verifyPipeline(signed, NOW_MILLIS);
    assertThatThrownBy(() -> tokens.verifyPipeline(redirected, NOW_MILLIS))
        .hasMessageContaining("invalid");
    assertThatThrownBy(() -> tokens.verifyPipeline(withReadToken, NOW_MILLIS))
        .hasMessageContaining("invalid");
  }
}
