package io.chainfs.metadata.log.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.kv.ChecksumTrailer;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * One incarnation of a member. The ID is random, so a reformatted directory cannot vote in place of
 * its predecessor.
 *
 * @param clusterUuid empty until the member has learned it
 * @param founders the initial voters; empty unless {@code origin} is {@code FOUNDER}
 * @param foundingIndex the highest snapshot index among the founders, which every leader must hold
 */
public record MemberIdentity(
    int formatVersion,
    String clusterId,
    String clusterUuid,
    String memberId,
    Origin origin,
    List<GroupPeer> founders,
    long foundingIndex) {
  static final int FORMAT_VERSION = 2;

  /** Has the same keys. Releases up to 0.5.0 refuse it before they open the Raft log. */
  static final int RAISED_FORMAT_VERSION = 3;

  private static final String CHECKSUM_KEY = "checksum";

  public enum Origin {
    /** Formatted or restored, and not yet part of a group. */
    FORMATTED,
    /** A voter of the group's initial configuration. */
    FOUNDER,
    /** Starts as a non-voter, and votes once the leader has promoted it. */
    JOINER
  }

  static MemberIdentity create(String clusterId, String clusterUuid, Origin origin) {
    String memberId = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    return new MemberIdentity(
        FORMAT_VERSION, clusterId, clusterUuid, memberId, origin, List.of(), 0);
  }

  public MemberIdentity toFounder(List<GroupPeer> founders, long foundingIndex) {
    return new MemberIdentity(
        FORMAT_VERSION, clusterId, clusterUuid, memberId, Origin.FOUNDER, founders, foundingIndex);
  }

  /** The result has the current format version. */
  MemberIdentity withClusterUuid(String uuid) {
    return new MemberIdentity(
        FORMAT_VERSION, clusterId, uuid, memberId, origin, founders, foundingIndex);
  }

  MemberIdentity withFoundingIndex(long index) {
    return new MemberIdentity(
        FORMAT_VERSION, clusterId, clusterUuid, memberId, origin, founders, index);
  }

  /** Returns an earlier ID of this directory. Its log has the voters, so it needs no founders. */
  MemberIdentity toPredecessor(String previousId) {
    return new MemberIdentity(
        FORMAT_VERSION,
        clusterId,
        clusterUuid,
        previousId,
        Origin.JOINER,
        List.of(),
        foundingIndex);
  }

  static MemberIdentity read(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
      Object checksum = properties.remove(CHECKSUM_KEY);
      int version = Integer.parseInt(getRequired(properties, "format.version"));
      if ((version != 1 || checksum != null) && !computeChecksum(properties).equals(checksum)) {
        throw new IllegalArgumentException("checksum mismatch");
      }
      if (version > RAISED_FORMAT_VERSION) {
        throw new ChainFsException(
            ErrorCode.UNSUPPORTED_VERSION,
            file + " has format.version=" + version + ", which is not supported");
      }
      List<GroupPeer> founders = new ArrayList<>();
      for (String key : new TreeSet<>(properties.stringPropertyNames())) {
        if (key.startsWith("founder.")) {
          founders.add(
              GroupPeers.create(key.substring("founder.".length()), getRequired(properties, key)));
        }
      }
      return new MemberIdentity(
          version,
          getRequired(properties, "cluster.id"),
          properties.getProperty("cluster.uuid", ""),
          getRequired(properties, "member.id"),
          Origin.valueOf(getRequired(properties, "origin")),
          founders,
          Long.parseLong(getRequired(properties, "founding.index")));
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new IOException(
          file
              + " is invalid: "
              + e.getMessage()
              + "; move the directory aside and start the member on an empty one",
          e);
    }
  }

  void write(Path file, int version) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("format.version", Integer.toString(version));
    properties.setProperty("cluster.uuid", clusterUuid);
    properties.setProperty("cluster.id", clusterId);
    properties.setProperty("member.id", memberId);
    properties.setProperty("origin", origin.name());
    properties.setProperty("founding.index", Long.toString(foundingIndex));
    for (GroupPeer founder : founders) {
      properties.setProperty("founder." + founder.getMemberId(), founder.getAddress());
    }
    properties.setProperty(CHECKSUM_KEY, computeChecksum(properties));
    StringWriter text = new StringWriter();
    properties.store(text, "ChainFS metadata member. Do not edit.");
    DurableFiles.replaceFile(file, text.toString().getBytes(UTF_8));
  }

  private static String computeChecksum(Properties properties) {
    return Integer.toHexString(
        ChecksumTrailer.computeChecksum(new TreeMap<>(properties).toString().getBytes(UTF_8)));
  }

  private static String getRequired(Properties properties, String key) {
    String value = properties.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return value;
  }
}
