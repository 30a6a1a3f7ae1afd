package io.chainfs.cli.server;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A file with one address per line. Blank lines and comments after {@code #} are ignored. */
final class NodeListFile {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private NodeListFile() {}

  static List<String> readAddresses(Path file) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new ConfigurationException(file + ": expected a text file of at most 16 MiB");
    }
    try {
      return parseAddresses(file.toString(), Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + ": the file is not UTF-8 text", e);
    }
  }

  static List<String> parseAddresses(String fileName, String text) {
    List<String> lines = text.replaceFirst("^\uFEFF", "").lines().toList();
    List<String> addresses = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String address = lines.get(index).split("#", 2)[0].strip();
      if (!address.isEmpty()) {
        try {
          Addresses.parse(address);
        } catch (ChainFsException e) {
          throw new ConfigurationException(
              "%s, line %d: %s".formatted(fileName, index + 1, e.toResponse().getMessage()), e);
        }
        addresses.add(address);
      }
    }
    return addresses;
  }
}
