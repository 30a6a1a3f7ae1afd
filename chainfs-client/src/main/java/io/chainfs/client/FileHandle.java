package io.chainfs.client;

import io.chainfs.protocol.message.LocateBlocksRequest;

/**
 * Selects a file by its ID, also after a rename. Because IDs are guessable, a user reaches another
 * user's file only with the handle of a stream, or with the names that the user cannot list.
 * Immutable.
 */
public final class FileHandle {
  private final LocateBlocksRequest request;

  /**
   * @param knownPath a recent path of the file or of an ancestor. Only its names in directories
   *     that the user cannot list must still be right.
   */
  public FileHandle(long fileId, String knownPath) {
    this(LocateBlocksRequest.newBuilder().setFileId(fileId).setKnownPath(knownPath).build());
  }

  FileHandle(LocateBlocksRequest request) {
    this.request = request;
  }

  public long getFileId() {
    return request.getFileId();
  }

  /**
   * Returns a handle whose streams continue after the file has moved to the trash. Only the handle
   * of such a stream can open a file that is already there.
   */
  public FileHandle withTrashAccess() {
    return new FileHandle(request.toBuilder().setReadTrash(true).build());
  }

  LocateBlocksRequest.Builder createRequest() {
    return request.toBuilder();
  }
}
