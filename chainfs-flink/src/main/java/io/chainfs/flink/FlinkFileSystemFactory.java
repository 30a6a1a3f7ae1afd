package io.chainfs.flink;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ClientSettings;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.FileSystemFactory;

/** Registers the scheme {@code chainfs} with Flink. */
public final class FlinkFileSystemFactory implements FileSystemFactory {
  static final ConfigOption<Boolean> IGNORE_MISSING_FILES =
      ConfigOptions.key("fs.chainfs.ignore-missing-files").booleanType().defaultValue(false);

  private Map<String, String> settings = Map.of();
  private boolean ignoreMissingFiles;

  @Override
  public String getScheme() {
    return "chainfs";
  }

  @Override
  public void configure(Configuration configuration) {
    ignoreMissingFiles = configuration.get(IGNORE_MISSING_FILES);
    settings = new HashMap<>(configuration.toMap());
    settings.keySet().removeIf(key -> !key.startsWith(ClientSettings.KEY_PREFIX));
  }

  @Override
  public FileSystem create(URI uri) throws IOException {
    URI rootUri =
        URI.create(getScheme() + "://" + Objects.toString(uri.getRawAuthority(), "") + "/");
    return new FlinkFileSystem(
        rootUri, ChainFsClient.connect(rootUri, settings), ignoreMissingFiles);
  }
}
