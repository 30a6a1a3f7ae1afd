package io.chainfs.metadata.state.object;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ObjectName;

/** The lookup of a valid key in a bucket that exists. */
public record ObjectPath(String key, ResolvedPath resolved, int bucketDepth) {
  public static ObjectPath resolve(Namespace namespace, Caller caller, ObjectName name)
      throws ChainFsException {
    if (!ObjectKeys.isValid(name.getKey())) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "the key has an empty, '.' or '..' component, or a NUL");
    }
    int bucketDepth = FilePath.parse(name.getBucket()).getDepth();
    ResolvedPath resolved = namespace.resolvePath(caller, ObjectKeys.getPath(name));
    if (resolved.getExistingDepth() < bucketDepth
        || !resolved.entries().get(bucketDepth).isDirectory()) {
      throw createAbsentBucketError(name.getBucket());
    }
    return new ObjectPath(name.getKey(), resolved, bucketDepth);
  }

  public static ChainFsException createAbsentBucketError(String bucket) {
    return new ChainFsException(ErrorCode.FILE_NOT_FOUND, "no such bucket: " + bucket);
  }

  /** An empty directory counts, because nothing else would show that it exists. */
  public static boolean isObject(Inode inode) {
    return inode.getChildCount() == 0 || inode.hasObject();
  }

  public DirectoryEntry getBucket() {
    return resolved.entries().get(bucketDepth);
  }

  public boolean exists() {
    DirectoryEntry entry = resolved.getLastEntry();
    return resolved.exists()
        && entry.isDirectory() == ObjectKeys.isDirectory(key)
        && isObject(entry.inode());
  }

  public Inode requireObject() throws ChainFsException {
    if (!exists()) {
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND, ObjectKeys.ABSENCE_MESSAGE_PREFIX + resolved.path());
    }
    return resolved.getLastEntry().inode();
  }
}
