package io.chainfs.client.internal.read;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What the readers of many clients share.
 *
 * @param readAheadBudget one permit per byte. A read that a caller waits for needs no permit.
 * @param checksumExecutor verifies large reads, which would otherwise occupy the event loop
 */
public record ReadResources(Semaphore readAheadBudget, Executor checksumExecutor) {}
