package io.chainfs.metadata.log;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.ratis.util.FileUtils;

/** Prepares a directory for the founding of a group, either empty or from a checkpoint. */
public final class MemberFormatter {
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
      directory.createIncarnation(clusterId, MemberIdentity.Origin.FORMATTED, directory.getStore());
    }
  }

  /** Formats with a verified copy of the source's checkpoint, as modified by {@code editor}. */
  public static void restore(
      Settings settings, RestoreSource source, Consumer<KeyValueStore> editor) throws IOException {
    checkFounderAddress(settings);
    try (MemberDirectory directory = MemberDirectory.open(settings)) {
      checkUnformatted(directory);
      Path copyDirectory = directory.getRoot().resolve("restore.tmp");
      FileUtils.deleteFully(copyDirectory);
      Files.createDirectory(copyDirectory);
      for (Path file : source.checkpointFiles()) {
        Files.copy(file, copyDirectory.resolve(file.getFileName()));
      }
      RocksDbStore store = directory.getStore();
      store.loadCheckpoint(copyDirectory);
      FileUtils.deleteFully(copyDirectory);
      store.verifyChecksums();
      editor.accept(store);
      directory.createIncarnation(source.clusterId(), MemberIdentity.Origin.FORMATTED, store);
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
