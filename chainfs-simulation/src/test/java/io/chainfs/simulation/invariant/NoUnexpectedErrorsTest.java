package io.chainfs.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.history.DiskFault;
import org.junit.jupiter.api.Test;

class NoUnexpectedErrorsTest {
  private final NoUnexpectedErrors invariant = new NoUnexpectedErrors();

  @Test
  void writerMayLackSpaceOnlyWhileADiskIsFull() {
    assertThatThrownBy(this::reportNoSpace).isInstanceOf(Violation.class);
    invariant.onDiskFaultStarted(null, DiskFault.NO_SPACE);
    reportNoSpace();
    invariant.onDiskFaultEnded(null, DiskFault.NO_SPACE);
    assertThatThrownBy(this::reportNoSpace).isInstanceOf(Violation.class);
  }

  private void reportNoSpace() {
    invariant.onWriterFailed(null, new ChainFsException(ErrorCode.NO_SPACE, "injected"));
  }
}
