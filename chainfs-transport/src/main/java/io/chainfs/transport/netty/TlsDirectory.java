package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.transport.TransportSettings;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest valid content of {@code tls.directory}. Thread-safe. */
final class TlsDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(TlsDirectory.class);

  private final Path path;
  private final SslProvider serverProvider;
  private volatile TlsCredentials credentials;

  // Guarded by this.
  private final RevocationFile revocationFile;
  private List<String> loadedVersions;
  private List<String> refusedVersions = List.of();

  TlsDirectory(Path path, SslProvider serverProvider) {
    this.path = path;
    this.serverProvider = serverProvider;
    loadedVersions = readFileVersions();
    revocationFile = new RevocationFile(path, System.getenv("STATE_DIRECTORY"));
    RevocationList revocations = new RevocationList();
    revocations.addCertificateIds(revocationFile.readIds());
    credentials = TlsCredentials.load(path, serverProvider, revocations);
    storeRevocations();
  }

  /** Omits this process's own certificate, which its peers refuse. */
  synchronized void storeRevocations() {
    TlsCredentials current = credentials;
    revocationFile.storeIds(
        current.revocations().getCertificateIds().stream()
            .filter(id -> !id.equals(current.certificateId()))
            .toList());
  }

  TlsCredentials getCredentials() {
    return credentials;
  }

  /** Throws {@link ConfigurationException} if the files are invalid. The certificate then stays. */
  synchronized void reloadFiles() {
    List<String> versions = readFileVersions();
    TlsCredentials loaded = TlsCredentials.load(path, serverProvider, credentials.revocations());
    Throwable error = loaded.findHandshakeError(credentials);
    if (error != null) {
      throw new ConfigurationException(
          "the files in %s=%s do not complete a handshake with each other: %s"
              .formatted(TransportSettings.TLS_DIRECTORY, path, error.getMessage()),
          error);
    }
    credentials = loaded;
    loadedVersions = versions;
  }

  /**
   * Returns whether the files have changed. If they are invalid, only their revocations take
   * effect.
   */
  synchronized boolean reloadChangedFiles() {
    List<String> versions = readFileVersions();
    if (versions.equals(loadedVersions) || versions.equals(refusedVersions)) {
      return false;
    }
    try {
      reloadFiles();
      LOG.info("Reloaded {}={}", TransportSettings.TLS_DIRECTORY, path);
    } catch (ConfigurationException e) {
      LOG.warn("The previous certificate stays in use: {}", e.getMessage());
      refusedVersions = versions;
      credentials.addRevocations(path);
    }
    return true;
  }

  private List<String> readFileVersions() {
    return Stream.of(
            TlsContext.CA_FILE,
            TlsContext.CERTIFICATE_FILE,
            TlsContext.KEY_FILE,
            TlsContext.REVOCATION_FILE)
        .map(name -> findFileVersion(path.resolve(name)).orElse(""))
        .toList();
  }

  private static Optional<String> findFileVersion(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return Optional.of(
          "%s %s %d %b"
              .formatted(
                  attributes.fileKey(),
                  attributes.lastModifiedTime(),
                  attributes.size(),
                  Files.isReadable(file)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
