package io.chainfs.bench.hadoop;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendProvider;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;

/** Any Hadoop file system. The client setting {@code bench.flush} selects hsync or hflush. */
public final class HadoopProvider implements BackendProvider {
  @Override
  public String getName() {
    return "hadoop";
  }

  @Override
  public Backend createBackend(URI uri, Map<String, String> clientSettings) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("dfs.blocksize", "8m");
    configuration.set("io.file.buffer.size", "65536");
    clientSettings.forEach(configuration::set);
    String flushMode = configuration.get("bench.flush", "hsync");
    if (!List.of("hsync", "hflush").contains(flushMode)) {
      throw new IOException("invalid bench.flush=" + flushMode + ": expected hsync or hflush");
    }
    return () ->
        new HadoopClient(FileSystem.newInstance(uri, configuration), flushMode.equals("hsync"));
  }
}
