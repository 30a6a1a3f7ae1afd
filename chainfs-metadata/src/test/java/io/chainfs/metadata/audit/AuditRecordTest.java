package io.chainfs.metadata.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.message.AccessKey;
import org.junit.jupiter.api.Test;

class AuditRecordTest {
  @Test
  void accessKeyRecordNamesItsCallerOnceAndOmitsTheSecret() {
    AccessKey key =
        AccessKey.newBuilder()
            .setUser("alice")
            .setSecret(ByteString.copyFromUtf8("hidden"))
            .build();
    assertThat(new AuditRecord(0, 1, "operator", "", "CreateAccessKey", "OK", key).toString())
        .containsOnlyOnce("\"user\":")
        .contains("\"user\":\"operator\"", "\"target_user\":\"alice\"")
        .doesNotContain("hidden", "secret");
  }
}
