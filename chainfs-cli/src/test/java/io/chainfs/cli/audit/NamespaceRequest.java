package io.chainfs.cli.audit;

import static java.util.stream.Collectors.joining;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.random.RandomGenerator;

/** A request on the entries of one directory, and its sequential specification. */
record NamespaceRequest(Kind kind, String name, String destination, int mode) {
  enum Kind {
    CREATE,
    CREATE_OPEN_FILE,
    DELETE,
    RENAME,
    REPLACE,
    SET_MODE,
    GET_MODE,
    LIST
  }

  static final NamespaceRequest LISTING = new NamespaceRequest(Kind.LIST, "-", "-", 0);
  static final List<Kind> SUBDIRECTORY_KINDS =
      List.of(
          Kind.CREATE,
          Kind.DELETE,
          Kind.RENAME,
          Kind.REPLACE,
          Kind.SET_MODE,
          Kind.GET_MODE,
          Kind.LIST);
  static final List<Kind> OPEN_FILE_KINDS =
      List.of(
          Kind.CREATE_OPEN_FILE, Kind.DELETE, Kind.RENAME, Kind.SET_MODE, Kind.GET_MODE, Kind.LIST);
  private static final int NAME_COUNT = 4;

  static NamespaceRequest generateRequest(List<Kind> kinds, RandomGenerator random) {
    int nameIndex = random.nextInt(NAME_COUNT);
    return new NamespaceRequest(
        kinds.get(random.nextInt(kinds.size())),
        "n" + nameIndex,
        "n" + (nameIndex + random.nextInt(1, NAME_COUNT)) % NAME_COUNT,
        random.nextInt(01000));
  }

  static NamespaceRequest parseRequest(String text) {
    String[] fields = text.split(" ", 4);
    return new NamespaceRequest(
        Kind.valueOf(fields[0]), fields[1], fields[2], Integer.parseInt(fields[3]));
  }

  /** Sends the request and returns the response. */
  String sendRequest(ChainFsClient client, String directory) throws IOException {
    String path = directory + "/" + name;
    switch (kind) {
      case CREATE -> client.createDirectories(path, mode);
      case CREATE_OPEN_FILE -> client.create(path, CreateOptions.DEFAULT.withMode(mode)).abort();
      case DELETE -> client.delete(path, mode % 2 == 0);
      case RENAME, REPLACE ->
          client.rename(path, directory + "/" + destination, kind == Kind.REPLACE);
      case SET_MODE -> client.setMode(path, mode);
      case GET_MODE -> {
        return String.valueOf(client.getStatus(path).mode());
      }
      case LIST -> {
        return client.listDirectory(directory).stream()
            .map(entry -> entry.getName() + ":" + entry.mode())
            .collect(joining(","));
      }
    }
    return "";
  }

  /** Updates {@code modes}, and returns the expected response or error code. */
  String applyRequest(SortedMap<String, Integer> modes) {
    if (kind != Kind.CREATE
        && kind != Kind.CREATE_OPEN_FILE
        && kind != Kind.LIST
        && !modes.containsKey(name)) {
      return "FILE_NOT_FOUND";
    }
    if ((kind == Kind.RENAME && modes.containsKey(destination))
        || (kind == Kind.CREATE_OPEN_FILE && modes.containsKey(name))) {
      return "FILE_ALREADY_EXISTS";
    }
    switch (kind) {
      case CREATE, CREATE_OPEN_FILE -> modes.putIfAbsent(name, mode);
      case DELETE -> modes.remove(name);
      case RENAME, REPLACE -> modes.put(destination, modes.remove(name));
      case SET_MODE -> modes.put(name, mode);
      case GET_MODE -> {
        return String.valueOf(modes.get(name));
      }
      case LIST -> {
        return modes.entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(joining(","));
      }
    }
    return "";
  }

  void recordRequest(Recorder recorder, ChainFsClient client, String directory) {
    recorder.writeCall(
        recorder.runCall(
            Operation.NAMESPACE,
            directory,
            0,
            invocation -> {
              invocation.detail = this + "=";
              invocation.detail += sendRequest(client, directory);
            }));
  }

  @Override
  public String toString() {
    return kind + " " + name + " " + destination + " " + mode;
  }
}
