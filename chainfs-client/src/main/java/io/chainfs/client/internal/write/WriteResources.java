package io.chainfs.client.internal.write;

import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the writers of all clients share.
 *
 * @param wakeupQueues returns the one queue of a loop
 * @param loopCount the most event loops that one client's streams may use
 * @param networkFactory creates a network on the next loop
 */
public record WriteResources(
    WriteBudget budget,
    Function<EventLoop, WakeupQueue> wakeupQueues,
    int loopCount,
    Function<Settings, Network> networkFactory,
    Supplier<String> hostName) {
  /** Returns resources for one client that has only the loop of {@code network}. */
  public static WriteResources createForOneLoop(Network network, long budgetBytes) {
    return new WriteResources(
        new WriteBudget(budgetBytes), WakeupQueue::new, 1, settings -> network, () -> "");
  }
}
