package io.chainfs.cli.client;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.Errors;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** An absolute path without repeated or trailing slashes, and the client of its cluster. */
public record RemotePath(ChainFsClient client, String path) {
  public RemotePath {
    path = path.replaceAll("/+", "/");
    if (path.length() > 1 && path.endsWith("/")) {
      path = path.substring(0, path.length() - 1);
    }
  }

  /** Returns the last component, which is empty for the root. */
  public String getName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Returns the number of components, which is 0 for the root. */
  public int getDepth() {
    return path.equals("/") ? 0 : (int) path.chars().filter(character -> character == '/').count();
  }

  /** Returns the parent directory. The root is its own parent. */
  public RemotePath getParent() {
    return new RemotePath(client, path.substring(0, path.lastIndexOf('/') + 1));
  }

  public RemotePath resolve(String relativePath) {
    return new RemotePath(client, path + "/" + relativePath);
  }

  /** Returns the status without the length of open blocks, or empty if the path is absent. */
  public Optional<FileStatus> findStatus() throws IOException {
    try {
      return Optional.of(client.getStatus(path, LengthMode.SEALED));
    } catch (PathNotFoundException e) {
      return Optional.empty();
    }
  }

  /** Two URIs can name different members of one cluster. */
  public boolean isInSameCluster(RemotePath other) throws IOException {
    return client == other.client || getClusterIdentity().equals(other.getClusterIdentity());
  }

  /** Returns whether {@code other} is this path or below it, in the same cluster. */
  public boolean contains(RemotePath other) throws IOException {
    return (path.equals("/") || (other.path + "/").startsWith(path + "/"))
        && isInSameCluster(other);
  }

  private String getClusterIdentity() throws IOException {
    return client.getAdmin().getClusterSummary().getClusterUuid();
  }

  public boolean isDirectory() throws IOException {
    return findStatus().filter(FileStatus::directory).isPresent();
  }

  /**
   * Visits this directory's entries in name order, with one page in memory. If the visitor is
   * denied access to entries, the first denial is thrown after the last entry.
   */
  public void visitEntries(LengthMode lengthMode, IoConsumer<FileStatus> visitor)
      throws IOException {
    visitEntries(client.getStatus(path, LengthMode.SEALED).fileId(), lengthMode, visitor);
  }

  void visitEntries(long fileId, LengthMode lengthMode, IoConsumer<FileStatus> visitor)
      throws IOException {
    DirectoryPage page = new DirectoryPage(List.of(), true, "", fileId);
    PermissionDeniedException denial = null;
    do {
      page = client.listNextPage(path, page, lengthMode);
      for (FileStatus entry : page.entries()) {
        try {
          visitor.accept(entry);
        } catch (PathNotFoundException e) {
          // The entry was deleted or renamed after the listing.
          checkFileId(fileId);
        } catch (PermissionDeniedException e) {
          denial = denial == null ? e : denial;
        }
      }
    } while (page.hasMore());
    if (denial != null) {
      throw denial;
    }
  }

  /** Opens a file of this tree. Fails if a descendant was replaced after its listing. */
  public InputStream openEntry(FileStatus entry) throws IOException {
    ChainFsInputStream input = client.open(entry.path());
    if (!entry.path().equals(path) && input.getFileId() != entry.fileId()) {
      input.close();
      throw createReplacedError(entry.path());
    }
    return input;
  }

  public void checkFileId(long expectedFileId) throws IOException {
    if (client.getStatus(path, LengthMode.SEALED).fileId() != expectedFileId) {
      throw createReplacedError(path);
    }
  }

  static ChainFsException createReplacedError(String path) {
    return Errors.createTypedException(
        new ChainFsException(ErrorCode.FILE_NOT_FOUND, path + " was replaced during its listing"));
  }

  /** Visits {@code maxDepth} levels below this directory, parents first. */
  private void visitDescendants(LengthMode lengthMode, int maxDepth, IoConsumer<FileStatus> visitor)
      throws IOException {
    if (maxDepth <= 0) {
      return;
    }
    visitEntries(
        lengthMode,
        entry -> {
          visitor.accept(entry);
          if (entry.directory()) {
            resolve(entry.getName()).visitDescendants(lengthMode, maxDepth - 1, visitor);
          }
        });
  }

  /** Visits this file or directory, and then its descendants. Can miss a renamed entry. */
  public void visitTree(LengthMode lengthMode, IoConsumer<FileStatus> visitor) throws IOException {
    visitTree(lengthMode, Integer.MAX_VALUE, visitor);
  }

  public void visitTree(LengthMode lengthMode, int maxDepth, IoConsumer<FileStatus> visitor)
      throws IOException {
    FileStatus status = client.getStatus(path, lengthMode);
    visitor.accept(status);
    if (status.directory()) {
      visitDescendants(lengthMode, maxDepth, visitor);
    }
  }

  /**
   * Visits {@code maxDepth} levels below this directory, which has {@code status}. Also visits the
   * entries that are renamed meanwhile, or reports that it may have missed one.
   */
  public void visitAllDescendants(
      FileStatus status,
      LengthMode lengthMode,
      int maxDepth,
      Consumer<IOException> errorReporter,
      IoConsumer<FileStatus> visitor)
      throws IOException {
    if (status.directory() && maxDepth > 0) {
      new ReportingWalk(this, lengthMode, maxDepth, errorReporter, visitor)
          .visitDescendants(status.fileId());
    }
  }

  /** Like {@link #visitTree}, but visits or reports the entries that are moved meanwhile. */
  public void visitWholeTree(Consumer<IOException> errorReporter, IoConsumer<FileStatus> visitor)
      throws IOException {
    new WholeTreeWalk(client, errorReporter, visitor).visitTree(path);
  }

  @Override
  public String toString() {
    return path;
  }
}
