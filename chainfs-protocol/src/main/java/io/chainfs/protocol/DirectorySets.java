package io.chainfs.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.NodeDirectory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Encodes and compares the directory sets of storage nodes. */
public final class DirectorySets {
  private static final String PREFIX = "set:";

  private DirectorySets() {}

  /** Returns the value of {@code journal_file_system}, which feature level 4 can store. */
  public static String encode(DirectorySet set) {
    return PREFIX + Base64.getEncoder().encodeToString(set.toByteArray());
  }

  /** Returns no set for any other text, such as the values of release 0.4.0. */
  public static Optional<DirectorySet> decode(String text) {
    if (!text.startsWith(PREFIX)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          DirectorySet.parseFrom(Base64.getDecoder().decode(text.substring(PREFIX.length()))));
    } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
      return Optional.empty();
    }
  }

  /** Returns the configured paths, that of the journal first. */
  public static List<String> listPaths(DirectorySet set) {
    return Stream.concat(Stream.of(set.getJournal()), set.getVolumesList().stream())
        .map(NodeDirectory::getPath)
        .distinct()
        .toList();
  }

  /** Describes each recorded directory that {@code current} lacks. A superset has none. */
  public static List<String> listDifferences(DirectorySet recorded, DirectorySet current) {
    List<String> differences = new ArrayList<>();
    if (!recorded.getJournal().equals(current.getJournal())) {
      differences.add(describeChange("journal", recorded.getJournal(), current.getJournal()));
    }
    for (NodeDirectory volume : recorded.getVolumesList()) {
      if (!current.getVolumesList().contains(volume)) {
        List<NodeDirectory> volumes = current.getVolumesList();
        differences.add(
            Stream.concat(
                    volumes.stream().filter(other -> other.getId() == volume.getId()),
                    volumes.stream().filter(other -> other.getPath().equals(volume.getPath())))
                .findFirst()
                .map(successor -> describeChange("data", volume, successor))
                .orElse("data directory " + volume.getPath() + " is no longer configured"));
      }
    }
    return differences;
  }

  /** Returns whether {@code current} has the recorded journal and volumes, at whatever paths. */
  public static boolean containsIds(DirectorySet current, DirectorySet recorded) {
    return current.getJournal().getId() == recorded.getJournal().getId()
        && listVolumeIds(current).containsAll(listVolumeIds(recorded));
  }

  /** Returns whether a configured path of both sets now leads to another mount. */
  public static boolean hasOtherMount(DirectorySet recorded, DirectorySet current) {
    return streamDirectories(recorded)
        .anyMatch(
            earlier ->
                streamDirectories(current)
                    .anyMatch(
                        later ->
                            later.getPath().equals(earlier.getPath())
                                && !later.getFileSystemPath().equals(earlier.getFileSystemPath())));
  }

  private static Stream<NodeDirectory> streamDirectories(DirectorySet set) {
    return Stream.concat(Stream.of(set.getJournal()), set.getVolumesList().stream());
  }

  private static List<Long> listVolumeIds(DirectorySet set) {
    return set.getVolumesList().stream().map(NodeDirectory::getId).toList();
  }

  private static String describeChange(String role, NodeDirectory recorded, NodeDirectory current) {
    List<String> changes = new ArrayList<>();
    if (!recorded.getPath().equals(current.getPath())) {
      changes.add("is now configured as " + current.getPath());
    } else if (!recorded.getFileSystemPath().equals(current.getFileSystemPath())) {
      changes.add(
          "is on another mount (%s within its file system, was %s)"
              .formatted(current.getFileSystemPath(), recorded.getFileSystemPath()));
    }
    if (recorded.getId() != current.getId()) {
      changes.add("lacks the recorded files");
    }
    return "%s directory %s %s".formatted(role, recorded.getPath(), String.join(" and ", changes));
  }
}
