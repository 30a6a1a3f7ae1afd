package io.chainfs.metadata.log;

import io.chainfs.transport.netty.LoopbackFixture;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Selects loopback addresses for members, which need two consecutive ports. */
public final class MemberAddresses {
  private MemberAddresses() {}

  public static String findFreeAddress() {
    try {
      return LoopbackFixture.reserveAddress(2);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
