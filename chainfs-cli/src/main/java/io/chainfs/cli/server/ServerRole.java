package io.chainfs.cli.server;

import io.chainfs.config.Setting;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.storage.server.StorageServer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The two kinds of server. */
public enum ServerRole {
  METADATA,
  STORAGE;

  public String getCommandName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the keys that the server accepts. */
  public List<Setting<?>> getSettings() {
    return this == METADATA ? MetadataServer.SETTINGS : StorageServer.SETTINGS;
  }

  public Path getLogFile(Path logDirectory) {
    return logDirectory.resolve(getCommandName() + ".log");
  }
}
