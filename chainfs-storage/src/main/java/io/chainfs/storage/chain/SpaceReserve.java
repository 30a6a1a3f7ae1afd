package io.chainfs.storage.chain;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** Keeps the node's last space for logs, although batch writers already have open blocks here. */
final class SpaceReserve {
  private long availableBytes;
  private long reserveBytes;

  void setSpace(long availableBytes, long reserveBytes) {
    this.availableBytes = availableBytes;
    this.reserveBytes = reserveBytes;
  }

  boolean isInUse() {
    return availableBytes < reserveBytes;
  }

  void checkBatchWrite() throws ChainFsException {
    if (isInUse()) {
      throw new ChainFsException(
          ErrorCode.NO_SPACE,
          "the node is full for streams that never flush: availableBytes=%d is below reserveBytes=%d of placement.reserve.percent"
              .formatted(availableBytes, reserveBytes));
    }
  }
}
