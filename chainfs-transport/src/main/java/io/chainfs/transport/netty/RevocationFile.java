package io.chainfs.transport.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the IDs of revoked certificates across restarts, so that an older {@code crl.pem} revives
 * none. The file is in {@code tls.directory}, or if that is read-only in the state directory of the
 * systemd service. Not thread-safe.
 */
final class RevocationFile {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationFile.class);

  private final List<Path> files;
  private Set<String> storedIds = Set.of();
  private boolean failureLogged;

  /** {@code stateDirectories} is the value of systemd's {@code STATE_DIRECTORY}. */
  RevocationFile(Path tlsDirectory, @Nullable String stateDirectories) {
    files =
        Stream.concat(
                Stream.of(tlsDirectory),
                Stream.ofNullable(stateDirectories)
                    .map(directories -> Path.of(directories.split(":", -1)[0]))
                    .filter(Path::isAbsolute))
            .map(directory -> directory.resolve(TlsContext.KNOWN_REVOCATIONS_FILE))
            .toList();
  }

  Set<String> readIds() {
    Set<String> ids = new TreeSet<>();
    for (Path file : files) {
      try {
        if (Files.exists(file)) {
          Files.readAllLines(file, ISO_8859_1).stream()
              .map(String::strip)
              .filter(line -> line.matches("[0-9a-f]{8}--?[0-9a-f]+"))
              .forEach(ids::add);
        }
      } catch (IOException e) {
        LOG.warn("Cannot read the known revocations in {}: {}", file, e.toString());
      }
    }
    storedIds = Set.copyOf(ids);
    return ids;
  }

  /** Adds {@code ids} to those that this and other processes have stored. */
  void storeIds(List<String> ids) {
    if (storedIds.containsAll(ids)) {
      return;
    }
    Set<String> allIds = readIds();
    if (!allIds.addAll(ids)) {
      return;
    }
    for (Path file : files) {
      try {
        replaceFile(file, allIds);
        storedIds = allIds;
        return;
      } catch (IOException e) {
        LOG.debug("Cannot write {}", file, e);
      }
    }
    if (!failureLogged) {
      failureLogged = true;
      LOG.info("Cannot write {}, so after a restart only crl.pem has the revocations", files);
    }
  }

  private static void replaceFile(Path file, Set<String> ids) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    Path temporaryFile = Files.createTempFile(directory, ".revocations-", null);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
        FileChannel directoryChannel = FileChannel.open(directory)) {
      Files.write(temporaryFile, ids, ISO_8859_1);
      // An administrator may run a command with the directory of a service's user.
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
      channel.force(true);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      directoryChannel.force(true);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
