package io.chainfs.metadata.log.directory;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.CheckpointReader;
import io.chainfs.metadata.kv.CheckpointWriter;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Prepares a directory for the founding of a group, either empty or from a checkpoint. */
public final class MemberFormatter {
  /** The parts of a restore that depend on the source and on the state machine. */
  public interface Restorer {
    /** Called once the native library of RocksDB is loaded. */
    RestoreSource readSource() throws IOException;

    /** Applies the entries to the verified checkpoint, and returns the cluster's UUID. */
    String advanceState(KeyValueStore store, RestoreSource source) throws IOException;
  }

  private MemberFormatter() {}

  public static void format(Settings settings) throws IOException {
    checkFounderAddress(settings);
    String clusterId = settings.get(GroupSettings.CLUSTER_ID);
    if (clusterId.isEmpty()) {
      if (!GroupSettings.getPeerAddresses(settings).isEmpty()) {
        throw new ConfigurationException(
            "cluster.id is required to format a group of several members");
      }
      clusterId = UUID.randomUUID().toString();
    }
    try (MemberDirectory directory = MemberDirectory.open(settings)) {
      checkUnformatted(directory);
      directory.createIncarnation(
          MemberIdentity.create(clusterId, "", MemberIdentity.Origin.FORMATTED),
          directory.getStore());
    }
  }

  /** Formats with a verified copy of a checkpoint. */
  public static void restore(Settings settings, Restorer restorer) throws IOException {
    checkFounderAddress(settings);
    try (MemberDirectory directory = MemberDirectory.open(settings)) {
      checkUnformatted(directory);
      RestoreSource source = restorer.readSource();
      RocksDbStore store = directory.getStore();
      loadCopy(source, directory.getRoot().resolve("restore.tmp"), store);
      store.verifyChecksums();
      String clusterUuid = restorer.advanceState(store, source);
      directory.createIncarnation(
          MemberIdentity.create(source.clusterId(), clusterUuid, MemberIdentity.Origin.FORMATTED),
          store);
    }
  }

  private static void loadCopy(RestoreSource source, Path copyDirectory, RocksDbStore store)
      throws IOException {
    DurableFiles.deleteTree(copyDirectory);
    try {
      CheckpointReader reader =
          new CheckpointReader(source.checkpointDirectory(), source.checkpointFiles());
      CheckpointWriter writer = new CheckpointWriter(copyDirectory, source.checkpointFiles());
      while (reader.hasNext()) {
        writer.writeChunk(reader.readChunk());
      }
      store.loadCheckpoint(copyDirectory, source.checkpointFiles());
    } finally {
      DurableFiles.deleteTree(copyDirectory);
    }
  }

  private static void checkFounderAddress(Settings settings) {
    String ownAddress = TransportSettings.getAdvertisedAddress(settings);
    List<String> addresses = settings.get(TransportSettings.METADATA_ADDRESSES);
    if (!addresses.isEmpty() && !addresses.contains(ownAddress)) {
      throw new ConfigurationException(
          "metadata.addresses="
              + String.join(",", addresses)
              + " does not contain this member's advertised address "
              + ownAddress);
    }
  }

  private static void checkUnformatted(MemberDirectory directory) throws IOException {
    if (directory.readIdentity() != null) {
      throw new IOException("metadata.directory " + directory.getRoot() + " is already formatted");
    }
  }
}
