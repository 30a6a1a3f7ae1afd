package io.chainfs.hadoop;

import org.apache.hadoop.fs.LeaseRecoverable;

/** {@link HadoopCompatibility} replaces this interface where its supertype does not exist. */
interface LeaseRecoverableBridge extends LeaseRecoverable {}
