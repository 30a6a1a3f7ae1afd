package io.chainfs.metadata.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.protocol.message.GroupPeer;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import java.util.UUID;

/**
 * One incarnation of a member. The ID is random, so a reformatted directory cannot vote in place of
 * its predecessor.
 *
 * @param founders the initial voters; empty unless {@code origin} is {@code FOUNDER}
 * @param foundingIndex the highest snapshot index among the founders, which every leader must hold
 */
record MemberIdentity(
    String clusterId,
    String memberId,
    Origin origin,
    List<GroupPeer> founders,
    long foundingIndex) {
  private static final String FORMAT_VERSION = "1";

  enum Origin {
    /** Formatted or restored, and not yet part of a group. */
    FORMATTED,
    /** A voter of the group's initial configuration. */
    FOUNDER,
    /** Starts as a non-voter, and votes once the leader has promoted it. */
    JOINER
  }

  static MemberIdentity create(String clusterId, Origin origin) {
    String memberId = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    return new MemberIdentity(clusterId, memberId, origin, List.of(), 0);
  }

  MemberIdentity toFounder(List<GroupPeer> founders, long foundingIndex) {
    return new MemberIdentity(clusterId, memberId, Origin.FOUNDER, founders, foundingIndex);
  }

  static MemberIdentity read(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
      String version = getRequired(properties, "format.version");
      if (!version.equals(FORMAT_VERSION)) {
        throw new IllegalArgumentException("format.version=" + version + " is not supported");
      }
      List<GroupPeer> founders = new ArrayList<>();
      for (String key : new TreeSet<>(properties.stringPropertyNames())) {
        if (key.startsWith("founder.")) {
          founders.add(
              GroupPeers.create(key.substring("founder.".length()), getRequired(properties, key)));
        }
      }
      return new MemberIdentity(
          getRequired(properties, "cluster.id"),
          getRequired(properties, "member.id"),
          Origin.valueOf(getRequired(properties, "origin")),
          founders,
          Long.parseLong(getRequired(properties, "founding.index")));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is invalid: " + e.getMessage(), e);
    }
  }

  void write(Path file) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("format.version", FORMAT_VERSION);
    properties.setProperty("cluster.id", clusterId);
    properties.setProperty("member.id", memberId);
    properties.setProperty("origin", origin.name());
    properties.setProperty("founding.index", Long.toString(foundingIndex));
    for (GroupPeer founder : founders) {
      properties.setProperty("founder." + founder.getMemberId(), founder.getAddress());
    }
    StringWriter text = new StringWriter();
    properties.store(text, "ChainFS metadata member. Do not edit.");
    DurableFiles.replaceFile(file, text.toString().getBytes(UTF_8));
  }

  private static String getRequired(Properties properties, String key) {
    String value = properties.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return value;
  }
}
