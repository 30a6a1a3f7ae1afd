package io.chainfs.cli.client;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.util.Optional;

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

  public boolean isDirectory() throws IOException {
    return findStatus().filter(FileStatus::directory).isPresent();
  }

  /** Visits this directory's entries in name order, with one page in memory. */
  public void visitEntries(LengthMode lengthMode, IoConsumer<FileStatus> visitor)
      throws IOException {
    String startAfter = "";
    DirectoryPage page;
    do {
      page = client.listDirectory(path, startAfter, 0, lengthMode);
      for (FileStatus entry : page.entries()) {
        try {
          visitor.accept(entry);
        } catch (PathNotFoundException e) {
          // The entry was deleted or renamed after the listing.
        }
      }
      startAfter = page.nextStartAfter();
    } while (page.hasMore());
  }

  /** Visits everything below this directory, parents first. */
  public void visitDescendants(LengthMode lengthMode, IoConsumer<FileStatus> visitor)
      throws IOException {
    visitEntries(
        lengthMode,
        entry -> {
          visitor.accept(entry);
          if (entry.directory()) {
            resolve(entry.getName()).visitDescendants(lengthMode, visitor);
          }
        });
  }

  /** Visits this file or directory, and then its descendants. */
  public void visitTree(LengthMode lengthMode, IoConsumer<FileStatus> visitor) throws IOException {
    FileStatus status = client.getStatus(path, lengthMode);
    visitor.accept(status);
    if (status.directory()) {
      visitDescendants(lengthMode, visitor);
    }
  }

  @Override
  public String toString() {
    return path;
  }
}
