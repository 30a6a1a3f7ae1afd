package io.chainfs.metadata.kv;

/** The content of a store at one moment. One other event loop may read it, and then releases it. */
public interface StoreSnapshot extends KeyValueReader {
  /** The store has been closed or replaced since the snapshot was taken. */
  final class ExpiredException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    ExpiredException() {
      super("the store of this snapshot is closed");
    }
  }

  void release();
}
