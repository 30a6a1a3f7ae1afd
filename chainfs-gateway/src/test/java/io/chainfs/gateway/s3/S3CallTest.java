package io.chainfs.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.error.Errors;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class S3CallTest {
  @Test
  void changeOutlastsALeaseThatIsEnding() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    int successfulAttempt =
        S3Call.retryWhileLeaseHeld(
            () -> {
              if (attemptCount.incrementAndGet() < 3) {
                throw Errors.createTypedException(new ChainFsException(ErrorCode.LEASE_HELD, ""));
              }
              return attemptCount.get();
            });
    assertThat(successfulAttempt).isEqualTo(3);
  }
}
