package io.chainfs.hadoop;

/**
 * Hadoop's {@code FileSystem} for {@code chainfs://} URIs. Each instance is a separate client. It
 * implements {@code LeaseRecoverable} where Hadoop has that interface, which is from 3.3.6.
 */
public final class ChainFileSystem extends BaseChainFileSystem implements LeaseRecoverableBridge {}
