package io.chainfs.simulation.cluster;

import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;

/** A machine that runs one process at a time. Faults on a stopped host have no effect. */
public abstract class SimulatedHost {
  private final Simulation simulation;
  private final String name;
  private final String address;
  private SimulatedProcess process;

  SimulatedHost(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
    this.address = toAddress(name);
  }

  /** Returns the name by which frames and link faults refer to this host. */
  public String getName() {
    return name;
  }

  public String getAddress() {
    return address;
  }

  static String toAddress(String name) {
    return name + ":7400";
  }

  /** Returns the current process, or the last one if the host is stopped. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public boolean isRunning() {
    return process != null && process.isRunning();
  }

  /** Starts a new process, unless one is running. */
  public void start() {
    if (!isRunning()) {
      process = simulation.startProcess(name);
      onStarted();
    }
  }

  /** Like SIGKILL: connections are reset, and unsynced writes survive. */
  public void crash() {
    if (isRunning()) {
      process.crash();
      onCrashed();
    }
  }

  /** Connections fall silent, and unsynced writes are lost or torn. Also affects a stopped host. */
  public void losePower() {
    boolean wasRunning = isRunning();
    process.losePower();
    if (wasRunning) {
      onCrashed();
    }
    onPowerLost();
  }

  public void restart() {
    crash();
    start();
  }

  public void pause() {
    process.pause();
  }

  public void resume() {
    process.resume();
  }

  abstract void onStarted();

  void onCrashed() {}

  void onPowerLost() {}

  @Override
  public String toString() {
    return name;
  }
}
