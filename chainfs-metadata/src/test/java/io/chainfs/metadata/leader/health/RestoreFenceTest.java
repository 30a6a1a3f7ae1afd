package io.chainfs.metadata.leader.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import org.junit.jupiter.api.Test;

class RestoreFenceTest {
  @Test
  void connectTimeoutAndRoutingErrorAreNoRefusals() {
    assertThat(isRefusal(new ConnectException("Connection refused"))).isTrue();
    assertThat(isRefusal(new ConnectTimeoutException())).isFalse();
    assertThat(isRefusal(new NoRouteToHostException())).isFalse();
  }

  private static boolean isRefusal(Throwable cause) {
    return RestoreFence.isRefusal(new ChainFsException(ErrorCode.UNAVAILABLE, "failed", cause));
  }
}
