package io.chainfs.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Headless Chromium: the executable in the system property {@code chainfs.browser}, or on PATH. */
record Browser(Path executable) {
  private static final String LOG_FILE = "browser.log";

  static Optional<Browser> find() {
    String configuredPath = System.getProperty("chainfs.browser", "");
    if (!configuredPath.isEmpty()) {
      return Optional.of(new Browser(Path.of(configuredPath)));
    }
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .flatMap(
            directory ->
                Stream.of("chromium", "google-chrome").map(name -> Path.of(directory, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .map(Browser::new);
  }

  ProcessBuilder createProcess(Path workDirectory, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            executable.toString(),
            "--headless",
            // Chromium requires this option under root, as in a CI container.
            "--no-sandbox",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-dev-shm-usage",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--user-data-dir=" + workDirectory.resolve("profile"));
    builder.command().addAll(List.of(arguments));
    return builder.redirectError(workDirectory.resolve(LOG_FILE).toFile());
  }

  /** Loads a page from 127.0.0.1, saves a screenshot, and returns the serialized DOM. */
  String renderPage(String url, int widthPixels, Path screenshotFile, Path workDirectory)
      throws IOException, InterruptedException {
    Path documentFile = workDirectory.resolve("document.html");
    Process process =
        createProcess(
                workDirectory,
                "--window-size=" + widthPixels + "," + (widthPixels < 900 ? 2400 : 1400),
                "--screenshot=" + screenshotFile.toAbsolutePath(),
                "--dump-dom",
                url)
            .redirectOutput(documentFile.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as(Files.readString(workDirectory.resolve(LOG_FILE))).isZero();
      return Files.readString(documentFile);
    } finally {
      process.destroy();
    }
  }
}
