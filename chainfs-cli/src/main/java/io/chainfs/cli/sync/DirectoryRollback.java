package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Starts a rollback by renaming directories back to their paths in the snapshot. A copy would lack
 * their quotas and retention policies.
 */
final class DirectoryRollback {
  private record Link(long parentId, String name) {}

  private final EntrySync.Context context;
  private final RemotePath root;
  private final Map<Long, Link> linksByDirectoryId = new HashMap<>();

  DirectoryRollback(EntrySync.Context context) {
    this.context = context;
    root = context.destinationRoot();
  }

  void undoRenames() throws IOException {
    recordLinks(root, SourceHistory.getDirectoryStatus(root).fileId());
    context
        .sourceRoot()
        .visitTree(
            LengthMode.SEALED,
            saved -> {
              if (linksByDirectoryId.containsKey(saved.liveFileId())) {
                undoRename(saved.liveFileId(), root.resolve(context.getRelativePath(saved.path())));
              }
            });
  }

  private void recordLinks(RemotePath directory, long directoryId) throws IOException {
    directory.visitEntries(
        LengthMode.SEALED,
        entry -> {
          if (entry.directory()) {
            linksByDirectoryId.put(entry.fileId(), new Link(directoryId, entry.getName()));
            recordLinks(directory.resolve(entry.getName()), entry.fileId());
          }
        });
  }

  private RemotePath getLivePath(long directoryId) {
    Link link = linksByDirectoryId.get(directoryId);
    return link == null ? root : getLivePath(link.parentId()).resolve(link.name());
  }

  /** Does nothing unless {@code savedPath} is free, and in a directory outside the moved one. */
  private void undoRename(long directoryId, RemotePath savedPath) throws IOException {
    RemotePath livePath = getLivePath(directoryId);
    if (livePath.contains(savedPath) || EntrySync.findStatus(savedPath) != null) {
      return;
    }
    FileStatus parent = EntrySync.findStatus(savedPath.getParent());
    FileStatus directory = EntrySync.findStatus(livePath);
    if (parent != null
        && (parent.path().equals(root.path()) || linksByDirectoryId.containsKey(parent.fileId()))
        && directory != null
        && directory.fileId() == directoryId) {
      new Destination(context.destinationRoot()).renameEntry(directory, savedPath);
      linksByDirectoryId.put(directoryId, new Link(parent.fileId(), savedPath.getName()));
      context.report().recordChange(SyncReport.Change.RENAME, savedPath);
    }
  }
}
