package io.chainfs.cli.audit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.chainfs.client.ChainFsClient;
import java.util.List;

/** Completes the history of a recorder that was stopped with open files, as for an upgrade. */
final class Continuation {
  private Continuation() {}

  static void recordFinalState(List<Call> history, Recorder recorder, ChainFsClient client) {
    long repairDeadlineNanos = recorder.getTimeNanos() + SECONDS.toNanos(90);
    history.stream().collect(groupingBy(Call::subject)).values().parallelStream()
        .forEach(
            calls -> {
              String subject = calls.get(0).subject();
              switch (calls.get(0).operation()) {
                case NAMESPACE -> NamespaceRequest.LISTING.recordRequest(recorder, client, subject);
                case EXTEND -> new EditedFile(recorder, subject, client).readVersion(client);
                default -> takeOverFile(calls, recorder, client, repairDeadlineNanos);
              }
            });
  }

  private static void takeOverFile(
      List<Call> calls, Recorder recorder, ChainFsClient client, long repairDeadlineNanos) {
    if (!hasSucceeded(calls, Operation.OPEN_WRITER)) {
      return;
    }
    String subject = calls.get(0).subject();
    calls.stream()
        .filter(call -> call.operation() == Operation.WRITTEN)
        .collect(toMap(Call::writerId, Call::length, Math::max))
        .forEach((writerId, length) -> recorder.writeFinalLength(subject, writerId, length));
    RecordedFile file =
        new RecordedFile(
            recorder,
            subject,
            hasSucceeded(calls, Operation.RENAME),
            calls.stream().mapToInt(Call::writerId).max().orElseThrow());
    file.readStatus(client);
    if (calls.stream().anyMatch(call -> call.operation() == Operation.DELETE)) {
      return;
    }
    file.readTail(client, Long.MAX_VALUE);
    file.recoverLease(client);
    file.append(client)
        .ifPresent(
            writer -> {
              writer.writeBytes(5000);
              writer.close();
            });
    file.readFinalContent(client);
    file.awaitRepair(client, repairDeadlineNanos);
  }

  private static boolean hasSucceeded(List<Call> calls, Operation operation) {
    return calls.stream().anyMatch(call -> call.operation() == operation && call.isSuccessful());
  }
}
