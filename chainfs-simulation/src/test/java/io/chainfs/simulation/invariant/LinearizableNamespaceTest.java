package io.chainfs.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.simulation.history.NamespaceCall;
import io.chainfs.simulation.history.NamespaceOperation;
import io.chainfs.simulation.history.NamespaceOperation.Kind;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LinearizableNamespaceTest {
  private final LinearizableNamespace invariant = new LinearizableNamespace();

  @Test
  void overlappingCallsMayTakeEffectInEitherOrder() {
    addCall("first", Kind.CREATE_DIRECTORY, "OK", 0, 10);
    addCall("second", Kind.GET_STATUS, "FILE_NOT_FOUND", 1, 2);
    addCall("second", Kind.GET_STATUS, "7", 3, 4);
    invariant.onRunFinished();
  }

  @Test
  void callWithUnknownOutcomeMayTakeEffectLate() {
    addCall("first", Kind.CREATE_DIRECTORY, null, 0, 1);
    addCall("second", Kind.LIST, "{}", 2, 3);
    addCall("second", Kind.LIST, "{a=7}", 4, 5);
    invariant.onRunFinished();
  }

  @Test
  void staleReadIsAViolation() {
    addCall("first", Kind.CREATE_DIRECTORY, "OK", 0, 1);
    addCall("second", Kind.GET_STATUS, "FILE_NOT_FOUND", 2, 3);
    assertThatThrownBy(invariant::onRunFinished).isInstanceOf(Violation.class);
  }

  @Test
  void renameThatIsAppliedTwiceIsAViolation() {
    addCall("first", Kind.CREATE_DIRECTORY, "OK", 0, 1);
    addCall("first", Kind.RENAME, "FILE_NOT_FOUND", 2, 3);
    assertThatThrownBy(invariant::onRunFinished).isInstanceOf(Violation.class);
  }

  private void addCall(String client, Kind kind, String result, long startNanos, long endNanos) {
    invariant.onNamespaceCall(
        new NamespaceCall(
            client,
            new NamespaceOperation(kind, "a", "b", 7),
            Optional.ofNullable(result),
            startNanos,
            endNanos));
  }
}
