/** The key-value store on RocksDB, with its digests and checkpoints. It knows no record type. */
package io.chainfs.metadata.kv;
