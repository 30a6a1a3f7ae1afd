package io.chainfs.simulation.fault;

import java.util.function.Consumer;

/**
 * A kind of fault.
 *
 * @param weight its frequency relative to the other kinds
 */
record Fault(String name, int weight, Consumer<Injection> action) {}
