package io.chainfs.bench.compare;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Where the peers' jars are and how their servers run. */
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
final class PeerOptions {
  @Option(
      names = "--source-directory",
      paramLabel = "DIRECTORY",
      defaultValue = ".",
      description = "A ChainFS checkout that was built with -Ppeers.")
  Path sourceDirectory;

  @Option(
      names = "--peer-set",
      paramLabel = "KEY=VALUE",
      description = "A server setting of HDFS or BookKeeper.")
  Map<String, String> settings = new LinkedHashMap<>();

  // The servers of a local cluster share the cores, so their GC thread counts are fixed.
  @Option(
      names = "--peer-jvm-options",
      paramLabel = "OPTION",
      split = " ",
      defaultValue =
          "-Xms1g -Xmx3g -XX:MaxDirectMemorySize=16g -XX:+UseG1GC -XX:ParallelGCThreads=4 -XX:ConcGCThreads=1 -XX:+UseTransparentHugePages",
      description = "JVM options of the HDFS and BookKeeper servers.")
  List<String> serverJvmOptions;

  /** Returns the class path of a peer module: the peer's jars and the driver's backend for it. */
  String getClassPath(String module) throws IOException {
    return resolveBuildOutput("chainfs-bench/peers/" + module + "/target/lib") + "/*";
  }

  String getConnectorJar() throws IOException {
    Path directory = resolveBuildOutput("chainfs-hadoop/target");
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(directory, "chainfs-hadoop-*-shaded.jar")) {
      Iterator<Path> iterator = jars.iterator();
      if (!iterator.hasNext()) {
        throw createMissingError("the shaded connector jar in " + directory);
      }
      return iterator.next().toString();
    }
  }

  private Path resolveBuildOutput(String relativePath) throws IOException {
    Path directory = sourceDirectory.resolve(relativePath).toAbsolutePath().normalize();
    if (!Files.isDirectory(directory)) {
      throw createMissingError(directory.toString());
    }
    return directory;
  }

  private static IOException createMissingError(String subject) {
    return new IOException(
        subject + " does not exist; run 'mvn -Ppeers -DskipTests package' in --source-directory");
  }
}
