package io.chainfs.metadata.state.query;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;

/** Lets a mirror compare the S3 headers of entries without opening them. */
final class HeaderDigests {
  private HeaderDigests() {}

  /** Returns {@code info} as an entry of a listing. A digest would reveal guessable headers. */
  static FileInfo addDigest(Caller caller, Inode inode, FileInfo info) {
    if (!(inode.getDirectory() ? inode.hasObject() : inode.getObject().getHeadersCount() > 0)
        || Permissions.getMissingAccess(caller, inode, Permissions.READ) != 0) {
      return info;
    }
    ObjectAttributes.Builder headers = ObjectAttributes.newBuilder();
    inode.getObject().getHeadersList().stream()
        .sorted(Comparator.comparing(ObjectAttributes.Header::getName))
        .forEach(headers::addHeaders);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(headers.build().toByteArray());
      return info.toBuilder().setHeaderDigest(ByteString.copyFrom(digest)).build();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  /** Returns {@code info} as a status. A directory cannot be opened, so it has its headers. */
  static FileInfo addDigestAndKey(Caller caller, Inode inode, FileInfo info) {
    FileInfo status = addDigest(caller, inode, info);
    return inode.getDirectory() && !status.getHeaderDigest().isEmpty()
        ? status.toBuilder().setObject(inode.getObject()).build()
        : status;
  }
}
