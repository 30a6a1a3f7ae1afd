package io.chainfs.storage.store;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.storage.volume.VolumeSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The directories of a node, as the leader compares them with its record. An unmounted disk looks
 * like an empty one, so a node that has joined a cluster formats no data directory and forgets no
 * volume on its own. Confined to the loop of shard 0.
 */
public final class NodeDirectories {
  private final NodeDirectory journal;
  private final boolean journalOnSeparateMount;
  private final KnownNodes knownNodes;
  private final VolumeSet volumes;
  private final NodeStateRecorder nodeState;

  NodeDirectories(
      NodeDirectory journal,
      boolean journalOnSeparateMount,
      KnownNodes knownNodes,
      VolumeSet volumes,
      NodeStateRecorder nodeState) {
    this.journal = journal;
    this.journalOnSeparateMount = journalOnSeparateMount;
    this.knownNodes = knownNodes;
    this.volumes = volumes;
    this.nodeState = nodeState;
  }

  public KnownNodes getKnownNodes() {
    return knownNodes;
  }

  /** An empty data directory has the volume ID with which it would be formatted. */
  public DirectorySet getDirectorySet() {
    return createSet(volumes.listDirectories(/* includeProposals= */ false));
  }

  /** Returns the paths outside the root file system, which is all that release 0.4.0 compares. */
  public List<String> listMountedPaths() {
    return Stream.concat(
            Stream.of(journal.getPath()).filter(unused -> journalOnSeparateMount),
            volumes.listMountedPaths().stream())
        .distinct()
        .toList();
  }

  /** Returns whether the journal records a volume that no directory holds, until a registration. */
  public boolean isVolumeMissing() {
    return !nodeState.listMissingVolumeIds().isEmpty();
  }

  /** Returns whether an acceptance would overwrite the files of a damaged journal. */
  public boolean isJournalDamaged() {
    return nodeState.isJournalDamaged();
  }

  /** Returns whether the node's own files show that a directory may be a bare mount point. */
  public boolean isChanged() {
    return isVolumeMissing() || volumes.hasUnformattedVolume() || nodeState.isJournalLost();
  }

  /** Returns the error of an unformatted directory, for example because a mount has hidden it. */
  public Optional<ChainFsException> findFormatError() {
    return volumes.findFormatError();
  }

  /** Completes when each data directory has a marker, or fails with {@link #findFormatError}. */
  public CompletableFuture<Void> formatDirectories() {
    return volumes.formatVolumes();
  }

  /** Returns the set in which empty directories replace the failed volumes at their paths. */
  public Optional<DirectorySet> findReplacementSet() {
    return Optional.of(createSet(volumes.listDirectories(/* includeProposals= */ true)))
        .filter(proposed -> !proposed.equals(getDirectorySet()));
  }

  /** Starts to format and use the empty directories of a set that the leader has committed. */
  public void replaceVolumes(DirectorySet acceptedSet) {
    volumes.acceptReplacements(acceptedSet.getVolumesList());
  }

  private DirectorySet createSet(List<NodeDirectory> directories) {
    return DirectorySet.newBuilder().setJournal(journal).addAllVolumes(directories).build();
  }
}
