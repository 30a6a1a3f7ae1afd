package io.chainfs.simulation.fault;

import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.SimulatedHost;
import java.time.Duration;
import java.util.List;

/**
 * One occurrence of a fault.
 *
 * @param host the preferred target
 * @param peer a host with which {@code host} communicates
 * @param maxDuration the time until the burst ends
 * @param reverts the tasks that end the fault, to which the fault adds
 */
record Injection(
    SimulatedHost host, SimulatedHost peer, Duration maxDuration, List<Runnable> reverts) {
  void addRevert(Runnable revert) {
    reverts.add(revert);
  }

  /** Returns the host or the peer if one of them is a candidate, and otherwise any candidate. */
  <H extends SimulatedHost> H chooseTarget(List<H> candidates, Sampler sampler) {
    int index = candidates.contains(host) ? candidates.indexOf(host) : candidates.indexOf(peer);
    return index < 0 ? sampler.choose(candidates) : candidates.get(index);
  }
}
