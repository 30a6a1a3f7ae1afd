package io.chainfs.metadata.service.namespace;

import static io.chainfs.metadata.service.namespace.HeldCalls.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeldCallsTest {
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final HeldCalls calls = new HeldCalls(release);
  private final List<CompletableFuture<Integer>> startedCalls = new ArrayList<>();

  @Test
  void limitsRunningCallsOnlyUntilNoneIsHeld() {
    List<CompletableFuture<Integer>> results = submitCalls(MAX_RUNNING_COUNT + 2);
    assertThat(startedCalls).isEmpty();

    release.complete(null);
    assertThat(startedCalls).hasSize(MAX_RUNNING_COUNT);

    startedCalls.get(0).complete(7);
    startedCalls.get(1).completeExceptionally(new IllegalStateException("refused"));
    assertThat(results.get(0)).isCompletedWithValue(7);
    assertThat(results.get(1)).isCompletedExceptionally();
    assertThat(startedCalls).hasSize(MAX_RUNNING_COUNT + 2);

    submitCalls(MAX_RUNNING_COUNT);
    assertThat(startedCalls).hasSize(2 * MAX_RUNNING_COUNT + 2);
  }

  @Test
  void callsThatCompleteAtOnceDoNotRecurse() {
    List<CompletableFuture<Integer>> results =
        Stream.generate(() -> calls.runCall(() -> CompletableFuture.completedFuture(1)))
            .limit(50_000)
            .toList();

    release.complete(null);

    assertThat(results.stream().mapToInt(result -> result.getNow(0)).sum()).isEqualTo(50_000);
  }

  private List<CompletableFuture<Integer>> submitCalls(int count) {
    return Stream.generate(() -> calls.runCall(this::startCall)).limit(count).toList();
  }

  private CompletableFuture<Integer> startCall() {
    CompletableFuture<Integer> call = new CompletableFuture<>();
    startedCalls.add(call);
    return call;
  }
}
