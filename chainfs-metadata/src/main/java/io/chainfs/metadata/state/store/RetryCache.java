package io.chainfs.metadata.state.store;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ClientExpiryCheck;
import io.chainfs.metadata.message.ClientRecord;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * The replicated results of clients' mutations, errors included.
 *
 * <p>Each call carries its client's lowest pending sequence. Results below it are deleted, and a
 * delayed duplicate below it is refused, as is one of a sequence that the client has abandoned.
 *
 * <p>The clock is the sum of the leaders' monotonic clocks, with at most one minute per entry, so a
 * clock jump or a pause expires nothing. A call carries a value of it from before its first
 * attempt. If that is older than {@code RETENTION} and no result is stored, the call is refused.
 */
public final class RetryCache {
  /** How long the results of an inactive client are kept, on the state's monotonic clock. */
  public static final Duration RETENTION = Duration.ofHours(1);

  private static final int MAX_PRUNED_RESULTS = 256;
  private static final int MAX_ABANDONED_CALL_COUNT = 16_384;
  private static final CommandResult ABANDONED_RESULT =
      CommandResult.newBuilder()
          .setError(
              ErrorResponse.newBuilder()
                  .setCode(INVALID_ARGUMENT)
                  .setMessage("the client has abandoned this call"))
          .build();
  private static final CommandResult EXPIRED_RESULT =
      CommandResult.newBuilder()
          .setError(
              ErrorResponse.newBuilder()
                  .setCode(ErrorCode.CALL_EXPIRED)
                  .setMessage("the call started before the oldest result in the retry cache"))
          .build();

  private final RecordStore records;
  private final Counters counters;

  /** Holds one check per client. */
  private final DurableQueue<ClientExpiryCheck> expiryChecks;

  public RetryCache(RecordStore records, Counters counters) {
    this.records = records;
    this.counters = counters;
    this.expiryChecks = new DurableQueue<>(records, Table.CLIENT_EXPIRY_CHECKS, 0);
  }

  /** Returns the call's recorded result, or else runs {@code operation} and records its result. */
  public CommandResult applyOnce(Caller caller, CallId call, Supplier<CommandResult> operation)
      throws ChainFsException {
    long sequence = call.getSequence();
    Arguments.checkLabel("clientId", call.getClientId());
    Arguments.checkRange("sequence", sequence, 1, Long.MAX_VALUE - 1);
    Arguments.checkRange("lowestPendingSequence", call.getLowestPendingSequence(), 0, sequence);
    boolean tracksAbandonedCalls = counters.getFeatureLevel().refusesAbandonedCalls();
    if (tracksAbandonedCalls) {
      Arguments.checkRange(
          "abandonedCallCount", call.getAbandonedSequencesCount(), 0, MAX_ABANDONED_CALL_COUNT);
    }
    // The user is part of the key, so that nobody reads or discards another user's results.
    String clientId = (caller.getRestricted() ? caller.getUser() : "") + '\0' + call.getClientId();
    ClientRecord client = records.get(Table.CLIENTS, createClientKey(clientId));
    if (client == null) {
      client =
          ClientRecord.newBuilder()
              .setLowestStoredSequence(call.getLowestPendingSequence())
              .build();
      scheduleExpiryCheck(clientId);
    } else if (sequence < client.getLowestPendingSequence()) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "sequence=%d is a delayed duplicate below lowestPendingSequence=%d",
              sequence,
              client.getLowestPendingSequence()));
    }
    Key resultKey = createResultPrefix(clientId).append(sequence);
    CommandResult result =
        sequence > client.getHighestSequence() ? null : records.get(Table.CALL_RESULTS, resultKey);
    if (result == null) {
      result = isExpired(call) ? EXPIRED_RESULT : operation.get();
      storeResult(resultKey, result);
    }

    if (tracksAbandonedCalls) {
      refuseAbandonedCalls(clientId, client, call);
    }
    ClientRecord.Builder updated =
        client.toBuilder()
            .setPermanent(tracksAbandonedCalls && !call.hasStartElapsedMillis())
            .setHighestSequence(Math.max(client.getHighestSequence(), sequence))
            .setLowestPendingSequence(
                Math.max(client.getLowestPendingSequence(), call.getLowestPendingSequence()))
            .setLastCallMillis(counters.getElapsedMillis());
    pruneResults(clientId, updated);
    return result;
  }

  /** A retry gets the whole error, but no later command reads its text, so members may differ. */
  private void storeResult(Key key, CommandResult result) {
    if (result.hasError() && counters.getFeatureLevel().hashesOnlyErrorCodes()) {
      ErrorResponse code = ErrorResponse.newBuilder().setCode(result.getError().getCode()).build();
      records.putWithHashedValue(
          Table.CALL_RESULTS, key, result, CommandResult.newBuilder().setError(code).build());
    } else {
      records.put(Table.CALL_RESULTS, key, result);
    }
  }

  /** Returns whether the call may be a duplicate whose result has been deleted. */
  private boolean isExpired(CallId call) {
    return call.hasStartElapsedMillis()
        && call.getStartElapsedMillis() <= counters.getElapsedMillis() - RETENTION.toMillis()
        && counters.getFeatureLevel().expiresCalls();
  }

  private void refuseAbandonedCalls(String clientId, ClientRecord client, CallId call) {
    for (long sequence : call.getAbandonedSequencesList()) {
      if (sequence >= client.getLowestStoredSequence() && sequence < call.getSequence()) {
        Key resultKey = createResultPrefix(clientId).append(sequence);
        if (records.get(Table.CALL_RESULTS, resultKey) == null) {
          storeResult(resultKey, ABANDONED_RESULT);
        }
      }
    }
  }

  /** Runs up to {@code maxCheckCount} expiry checks that are due. */
  public void expireClients(int maxCheckCount) {
    for (int count = 0; count < maxCheckCount; count++) {
      ClientExpiryCheck check = expiryChecks.getFirst();
      if (check == null || check.getDueMillis() > counters.getElapsedMillis()) {
        return;
      }
      Key key = createClientKey(check.getClientId());
      ClientRecord client = records.getExisting(Table.CLIENTS, key);
      if (counters.getElapsedMillis() - client.getLastCallMillis() < RETENTION.toMillis()) {
        scheduleExpiryCheck(check.getClientId());
      } else if (pruneResults(
          check.getClientId(),
          client.toBuilder().setLowestPendingSequence(client.getHighestSequence() + 1))) {
        if (!client.getPermanent()) {
          records.delete(key);
        }
      } else {
        return;
      }
      expiryChecks.removeFirst();
    }
  }

  /** Deletes results below the watermark, stores the client, and returns whether none remain. */
  private boolean pruneResults(String clientId, ClientRecord.Builder client) {
    Key prefix = createResultPrefix(clientId);
    long start = client.getLowestStoredSequence();
    long end = client.getLowestPendingSequence();
    if (end - start <= MAX_PRUNED_RESULTS) {
      for (long sequence = start; sequence < end; sequence++) {
        records.delete(prefix.append(sequence));
      }
    } else {
      List<RecordStore.Row<CommandResult>> rows =
          records.scan(
              Table.CALL_RESULTS, prefix.append(start), prefix.append(end), MAX_PRUNED_RESULTS);
      rows.forEach(row -> records.delete(row.key()));
      if (rows.size() == MAX_PRUNED_RESULTS) {
        end = rows.get(rows.size() - 1).key().getLongAfter(prefix) + 1;
      }
    }
    records.put(
        Table.CLIENTS, createClientKey(clientId), client.setLowestStoredSequence(end).build());
    return end == client.getLowestPendingSequence();
  }

  private void scheduleExpiryCheck(String clientId) {
    expiryChecks.add(
        ClientExpiryCheck.newBuilder()
            .setClientId(clientId)
            .setDueMillis(counters.getElapsedMillis() + RETENTION.toMillis())
            .build());
  }

  private static Key createClientKey(String clientId) {
    return Table.CLIENTS.prefix().append(clientId);
  }

  private static Key createResultPrefix(String clientId) {
    return Table.CALL_RESULTS.createKey(clientId.length()).append(clientId);
  }
}
