package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A source that changes at random, and its model. Few names make renames collide. */
final class RandomTree implements Closeable {
  private static final List<String> NAMES = List.of("a", "b", "c");

  /** A file since its creation, truncation or return to the tree. Its first record is unique. */
  static final class Version {
    String content = "";
    ChainFsOutputStream output;
  }

  final List<String> steps = new ArrayList<>();
  final Map<String, Version> files = new TreeMap<>();
  private final Set<String> directories = new TreeSet<>();
  private final ChainFsClient client;
  private final String root;
  private final Random random;
  private int nameCount = 100;

  RandomTree(ChainFsClient client, String root, Random random) throws IOException {
    this.client = client;
    this.root = root;
    this.random = random;
    client.createDirectories(root);
    for (int index = 0; index < 5; index++) {
      createFile();
    }
  }

  /** Returns each entry's content by its relative path. A directory has "/". */
  Map<String, String> describeEntries() {
    Map<String, String> entries = new TreeMap<>();
    files.forEach((path, version) -> entries.put(path, version.content));
    directories.forEach(path -> entries.put(path, "/"));
    return entries;
  }

  void changeTree() throws IOException {
    if (files.size() < 2) {
      createFile();
      return;
    }
    String file = selectElement(files.keySet());
    String entry = selectElement(describeEntries().keySet());
    switch (random.nextInt(14)) {
      case 0, 1 -> createFile();
      case 2, 3 -> appendRecord(file);
      case 4 -> closeFile(files.get(file));
      case 5 -> {
        closeFile(files.get(file));
        steps.add("truncate " + file);
        client.truncate(root + file, 0);
        files.put(file, new Version());
        appendRecord(file);
      }
      case 6 -> {
        List<String> paths = listPathsAt(entry, files.keySet());
        for (String path : paths) {
          closeFile(files.remove(path));
        }
        steps.add("delete " + entry);
        client.delete(root + entry, true);
        listPathsAt(entry, directories).forEach(directories::remove);
      }
      case 7, 8 -> {
        String other = selectElement(describeEntries().keySet());
        if (!contains(entry, other) && !contains(other, entry)) {
          String temporaryPath = "/" + nameCount++;
          renameEntry(entry, temporaryPath);
          renameEntry(other, entry);
          renameEntry(temporaryPath, other);
        }
      }
      case 9 -> {
        renameEntry(file, "/" + nameCount++);
        createFile(file);
      }
      default -> {
        String target = selectFreePath();
        if (!contains(entry, target)) {
          renameEntry(entry, target);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Version version : files.values()) {
      closeFile(version);
    }
  }

  /** Sometimes creates a new file at the path of the concat's source. */
  void concatFiles() throws IOException {
    if (files.size() < 3) {
      createFile();
      return;
    }
    String path = selectElement(files.keySet());
    Version version = files.remove(path);
    String targetPath = selectElement(files.keySet());
    Version target = files.get(targetPath);
    closeFile(version);
    closeFile(target);
    steps.add("concat " + targetPath + " " + path);
    client.concat(root + targetPath, List.of(root + path));
    target.content += version.content;
    if (random.nextBoolean()) {
      createFile(path);
    }
  }

  private void createFile() throws IOException {
    createFile(selectFreePath());
  }

  private void createFile(String path) throws IOException {
    createParents(path);
    Version version = new Version();
    version.output = client.create(root + path);
    files.put(path, version);
    appendRecord(path);
  }

  private void appendRecord(String path) throws IOException {
    Version version = files.get(path);
    String record = nameCount++ + ";";
    steps.add("append " + record + " " + path);
    if (version.output == null) {
      version.output = client.append(root + path);
    }
    version.output.write(record.getBytes(UTF_8));
    version.output.flush();
    version.content += record;
    if (random.nextBoolean()) {
      closeFile(version);
    }
  }

  private static void closeFile(Version version) throws IOException {
    if (version.output != null) {
      version.output.close();
      version.output = null;
    }
  }

  private void renameEntry(String path, String newPath) throws IOException {
    steps.add("rename " + path + " " + newPath);
    createParents(newPath);
    client.rename(root + path, root + newPath);
    for (String oldPath : listPathsAt(path, files.keySet())) {
      files.put(newPath + oldPath.substring(path.length()), files.remove(oldPath));
    }
    for (String oldPath : listPathsAt(path, directories)) {
      directories.remove(oldPath);
      directories.add(newPath + oldPath.substring(path.length()));
    }
  }

  private void createParents(String path) throws IOException {
    for (int index = path.indexOf('/', 1); index > 0; index = path.indexOf('/', index + 1)) {
      if (directories.add(path.substring(0, index))) {
        client.createDirectories(root + path.substring(0, index));
      }
    }
  }

  private String selectFreePath() {
    for (String path = ""; ; ) {
      path = (files.containsKey(path) ? "" : path) + "/" + selectElement(NAMES);
      if (random.nextInt(20) == 0) {
        return "/" + nameCount++;
      }
      if (!files.containsKey(path) && !directories.contains(path)) {
        return random.nextBoolean() ? path : path + "/" + selectElement(NAMES);
      }
    }
  }

  private String selectElement(Collection<String> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }

  private static List<String> listPathsAt(String tree, Set<String> paths) {
    return paths.stream().filter(path -> contains(tree, path)).toList();
  }

  private static boolean contains(String tree, String path) {
    return (path + "/").startsWith(tree + "/");
  }
}
