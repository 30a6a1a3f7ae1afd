package io.chainfs.metadata.service.runtime;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;

/**
 * Refuses the clients of releases before 0.4.0. Their HELLO equals that of 0.4.0, so only their
 * requests reveal them.
 */
public final class OldClients {
  private OldClients() {}

  public static void checkRequest(MessageLite request) throws ChainFsException {
    // Such a writer would close a file without checking that three members still hold its end.
    boolean oldWriter =
        request instanceof CommitRequest commit && commit.hasBlock() && !commit.hasConfirmMembers();
    // A reader of 0.2.0 would take a continued block for one that lease recovery has cut.
    boolean continuationsUnsupported =
        request instanceof LocateBlocksRequest locate && !locate.getSupportsContinuations();
    // Such a reader trusts a restarted member after a timeout, which proves nothing.
    boolean trustsRestarts =
        request instanceof RecordVisibleLengthRequest length && length.getRestartSettled();
    if (oldWriter || continuationsUnsupported || trustsRestarts) {
      throw createRefusal();
    }
  }

  /** Stops a client of 0.2.0 before it replaces a file that it could then not write. */
  public static boolean isFromOldClient(Command command) {
    return command.hasCall() && !command.getCall().hasStartElapsedMillis();
  }

  public static ChainFsException createRefusal() {
    return new ChainFsException(
        ErrorCode.UNSUPPORTED_VERSION,
        "this client or gateway is of release 0.3.0 or earlier; upgrade it to 0.4.0 or later");
  }
}
