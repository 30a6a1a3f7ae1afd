package io.chainfs.simulation.invariant;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** No fault makes a component report a bug, and none ends a writer that keeps its lease. */
public final class NoUnexpectedErrors implements HistoryListener {
  private static final Set<ErrorCode> USAGE_ERRORS =
      EnumSet.of(ErrorCode.INTERNAL, ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED);

  private int fullDiskCount;

  @Override
  public void onDiskFaultStarted(StorageHost host, DiskFault fault) {
    fullDiskCount += fault == DiskFault.NO_SPACE ? 1 : 0;
  }

  @Override
  public void onDiskFaultEnded(StorageHost host, DiskFault fault) {
    fullDiskCount -= fault == DiskFault.NO_SPACE ? 1 : 0;
  }

  @Override
  public void onWriterFailed(WriterRecord writer, ChainFsException error) {
    if (error.getCode() != ErrorCode.LEASE_LOST
        && (error.getCode() != ErrorCode.NO_SPACE || fullDiskCount == 0)) {
      throw createViolation(writer, error);
    }
  }

  @Override
  public void onCallFailed(FileRecord file, ChainFsException error) {
    // A node refuses tokens during a clock jump, but the client must not pass that on.
    if (USAGE_ERRORS.contains(error.getCode()) || error.getCode() == ErrorCode.PERMISSION_DENIED) {
      throw createViolation(file, error);
    }
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    Optional<ErrorResponse> error =
        frame.getType() == FrameType.STREAM_ERROR
            ? Optional.of(Frames.parseControlMessage(frame, StreamError.parser()).getError())
                .filter(response -> USAGE_ERRORS.contains(response.getCode()))
            : frame.getError().filter(response -> response.getCode() == ErrorCode.INTERNAL);
    if (error.isPresent()) {
      throw createViolation(frame, new ChainFsException(error.get()));
    }
  }

  private Violation createViolation(Object subject, ChainFsException error) {
    Violation violation =
        new Violation(
            this, "%s failed with %s: %s".formatted(subject, error.getCode(), error.getMessage()));
    violation.addSuppressed(error);
    return violation;
  }
}
