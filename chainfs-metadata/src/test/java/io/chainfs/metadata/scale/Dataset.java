package io.chainfs.metadata.scale;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaReport;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Files of two blocks on 400 nodes, as a pure function of the file count, so that the loader and
 * the simulated nodes agree without sharing data. Files, blocks and replicas are indexed from 0.
 */
final class Dataset {
  static final int STORAGE_NODE_COUNT = 400;
  static final int BLOCKS_PER_FILE = 2;
  static final int REPLICAS_PER_FILE = BLOCKS_PER_FILE * Limits.REPLICA_COUNT;
  static final int FILES_PER_SHARD = 10_000;
  static final long BLOCK_BYTES = 128 << 20;
  static final String LARGE_DIRECTORY = "/large";

  private static final int MAX_FILE_COUNT = Integer.MAX_VALUE / REPLICAS_PER_FILE;
  private static final int FILES_PER_DIRECTORY = 1000;
  private static final int DIRECTORIES_PER_PARENT = 100;
  private static final long RESERVED_DIRECTORY_IDS = 1_000_000;
  private static final int NODES_PER_RACK = 20;

  /** Chains are consecutive nodes of a ring, as with the default {@code placement.fanout}. */
  private final int[][] rings = new int[4][];

  private final long[] storageIds =
      new Random(1).longs(STORAGE_NODE_COUNT, 1, Long.MAX_VALUE).toArray();
  private final int fileCount;
  private final URI firstNode;

  /** The nodes listen on consecutive ports, starting at {@code firstNodeAddress}. */
  Dataset(int fileCount, String firstNodeAddress) {
    if (fileCount < 2 || fileCount > MAX_FILE_COUNT) {
      throw new IllegalArgumentException(
          "fileCount=%d is outside [2, %d]".formatted(fileCount, MAX_FILE_COUNT));
    }
    this.fileCount = fileCount;
    firstNode = URI.create("//" + firstNodeAddress);
    List<Integer> nodeIndexes =
        new ArrayList<>(IntStream.range(0, STORAGE_NODE_COUNT).boxed().toList());
    for (int ringIndex = 0; ringIndex < rings.length; ringIndex++) {
      Collections.shuffle(nodeIndexes, new Random(ringIndex));
      rings[ringIndex] = nodeIndexes.stream().mapToInt(Integer::intValue).toArray();
    }
  }

  int getFileCount() {
    return fileCount;
  }

  /** The first files are in {@link #LARGE_DIRECTORY}. */
  int getLargeDirectorySize() {
    return Math.min(1_000_000, fileCount / 2);
  }

  List<String> listDirectories() {
    List<String> paths = new ArrayList<>(List.of(LARGE_DIRECTORY));
    for (int index = getLargeDirectorySize(); index < fileCount; index += FILES_PER_DIRECTORY) {
      paths.add(getDirectory(index));
    }
    return paths;
  }

  /** Names ascend with {@code fileIndex}, and contain 64 bits that do not compress. */
  String getPath(int fileIndex) {
    return getDirectory(fileIndex)
        + "/part-"
        + (1_000_000_000 + fileIndex)
        + "-"
        + Long.toHexString(new SplittableRandom(~fileIndex).nextLong())
        + ".log";
  }

  /** The mean is 100 MB, so 100 million blocks hold 10 PB. */
  static long getBlockLength(int blockIndex) {
    return blockIndex % BLOCKS_PER_FILE == 0
        ? BLOCK_BYTES
        : new SplittableRandom((long) blockIndex << 32).nextLong(1, BLOCK_BYTES);
  }

  int getNodeIndex(int replicaIndex) {
    int chainIndex =
        new SplittableRandom(replicaIndex / Limits.REPLICA_COUNT)
            .nextInt(rings.length * STORAGE_NODE_COUNT);
    return rings[chainIndex / STORAGE_NODE_COUNT][
        (chainIndex + replicaIndex % Limits.REPLICA_COUNT) % STORAGE_NODE_COUNT];
  }

  List<Long> getChain(int blockIndex) {
    List<Long> chain = new ArrayList<>(Limits.REPLICA_COUNT);
    for (int memberIndex = 0; memberIndex < Limits.REPLICA_COUNT; memberIndex++) {
      chain.add(storageIds[getNodeIndex(blockIndex * Limits.REPLICA_COUNT + memberIndex)]);
    }
    return chain;
  }

  RegisterNodeRequest.Builder createRegistration(int nodeIndex, long bootId) {
    return RegisterNodeRequest.newBuilder()
        .setStorageId(storageIds[nodeIndex])
        .setBootId(bootId)
        .setAddress(firstNode.getHost() + ":" + (firstNode.getPort() + nodeIndex))
        .setHost("simulated-" + nodeIndex)
        .setRack("rack-" + nodeIndex / NODES_PER_RACK);
  }

  /** A shard issues the identifiers that follow this value. */
  static long getIdentifierFloor(int shardIndex) {
    return RESERVED_DIRECTORY_IDS + (long) shardIndex * FILES_PER_SHARD * REPLICAS_PER_FILE;
  }

  static long getReplicaIndex(long replicaId) {
    return replicaId - RESERVED_DIRECTORY_IDS - 1;
  }

  static ReplicaReport describeReplica(int replicaIndex) {
    int blockIndex = replicaIndex / Limits.REPLICA_COUNT;
    int blocksPerShard = FILES_PER_SHARD * BLOCKS_PER_FILE;
    return ReplicaReport.newBuilder()
        .setReplicaId(RESERVED_DIRECTORY_IDS + 1 + replicaIndex)
        .setBlockId(
            getIdentifierFloor(blockIndex / blocksPerShard) + 1 + blockIndex % blocksPerShard)
        .setLength(getBlockLength(blockIndex))
        .setSealed(true)
        .build();
  }

  private String getDirectory(int fileIndex) {
    int directoryIndex = (fileIndex - getLargeDirectorySize()) / FILES_PER_DIRECTORY;
    return fileIndex < getLargeDirectorySize()
        ? LARGE_DIRECTORY
        : "/data/table-" + directoryIndex / DIRECTORIES_PER_PARENT + "/partition-" + directoryIndex;
  }
}
