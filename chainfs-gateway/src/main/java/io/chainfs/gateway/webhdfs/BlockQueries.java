package io.chainfs.gateway.webhdfs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.FileReads;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The WebHDFS operations that locate blocks. */
record BlockQueries(Exchange exchange, ChainFsClient client, PagedResponse.Pool responses) {
  private static final String STORAGE_TYPE = "DISK";

  /** Such a page fits into the buffer of its request. */
  private static final int PAGE_BLOCK_COUNT = 32;

  private interface TrailerWriter {
    void writeTrailer(
        JsonGenerator json, ChainFsInputStream input, @Nullable BlockLocation lastBlock)
        throws IOException;
  }

  private record Schema(
      String objectName,
      String arrayName,
      Function<BlockLocation, ObjectNode> converter,
      TrailerWriter trailer) {}

  CompletableFuture<Void> sendBlockLocations() throws IOException {
    return sendBlocks(
        new Schema(
            "BlockLocations",
            "BlockLocation",
            BlockQueries::convertLocation,
            (json, input, lastBlock) -> {}));
  }

  /** The schema of {@code GET_BLOCK_LOCATIONS}, which Hadoop uses before 3.4. */
  CompletableFuture<Void> sendLocatedBlocks() throws IOException {
    return sendBlocks(
        new Schema(
            "LocatedBlocks",
            "locatedBlocks",
            BlockQueries::convertLocatedBlock,
            BlockQueries::writeFileFields));
  }

  private CompletableFuture<Void> sendBlocks(Schema schema) throws IOException {
    return new FileReads(exchange, client, responses.executor())
        .readFile(
            input -> responses.sendPages(exchange, json -> writeBlocks(json, schema, input, null)));
  }

  private PagedResponse.@Nullable Page writeBlocks(
      JsonGenerator json,
      Schema schema,
      ChainFsInputStream input,
      @Nullable BlockLocation previousBlock)
      throws IOException {
    long offset = exchange.findLong("offset").orElse(0L);
    long length = exchange.findLong("length").orElse(Long.MAX_VALUE);
    long sentBytes = 0;
    if (previousBlock == null) {
      json.writeStartObject();
      json.writeObjectFieldStart(schema.objectName());
      json.writeArrayFieldStart(schema.arrayName());
    } else {
      sentBytes = Math.min(length, previousBlock.offset() + previousBlock.length() - offset);
    }
    List<BlockLocation> blocks =
        input.getBlockLocations(offset + sentBytes, length - sentBytes, PAGE_BLOCK_COUNT);
    for (BlockLocation block : blocks) {
      json.writeTree(schema.converter().apply(block));
    }
    BlockLocation lastBlock = blocks.isEmpty() ? previousBlock : blocks.get(blocks.size() - 1);
    if (blocks.size() == PAGE_BLOCK_COUNT) {
      return nextJson -> writeBlocks(nextJson, schema, input, lastBlock);
    }
    json.writeEndArray();
    schema.trailer().writeTrailer(json, input, lastBlock);
    return null;
  }

  private static void writeFileFields(
      JsonGenerator json, ChainFsInputStream input, @Nullable BlockLocation lastBlock)
      throws IOException {
    json.writeNumberField("fileLength", input.getLength());
    json.writeBooleanField("isUnderConstruction", input.isFileOpen());
    json.writeBooleanField("isLastBlockComplete", input.getLength() > 0 && !input.isFileOpen());
    json.writeObjectField(
        "lastLocatedBlock",
        lastBlock != null && lastBlock.offset() + lastBlock.length() == input.getLength()
            ? convertLocatedBlock(lastBlock)
            : null);
  }

  private static ObjectNode convertLocation(BlockLocation block) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("offset", block.offset())
            .put("length", block.length())
            .put("corrupt", false);
    json.putArray("cachedHosts");
    ArrayNode names = json.putArray("names");
    ArrayNode hosts = json.putArray("hosts");
    ArrayNode topologyPaths = json.putArray("topologyPaths");
    ArrayNode storageTypes = json.putArray("storageTypes");
    for (int index = 0; index < block.addresses().size(); index++) {
      String address = block.addresses().get(index);
      names.add(address);
      hosts.add(getHost(address));
      topologyPaths.add(getRackPath(block, index) + "/" + address);
      storageTypes.add(STORAGE_TYPE);
    }
    return json;
  }

  private static ObjectNode convertLocatedBlock(BlockLocation block) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("startOffset", block.offset())
            .put("isCorrupt", false);
    json.putObject("block")
        .put("blockPoolId", "chainfs")
        .put("blockId", block.blockId())
        .put("generationStamp", block.stamp())
        .put("numBytes", block.length());
    json.putArray("cachedLocations");
    ArrayNode locations = json.putArray("locations");
    ArrayNode storageTypes = json.putArray("storageTypes");
    for (int index = 0; index < block.addresses().size(); index++) {
      String address = block.addresses().get(index);
      locations
          .addObject()
          .put("name", address)
          .put("storageID", address)
          .put("hostName", getHost(address))
          .put("ipAddr", getHost(address))
          .put("xferPort", Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)))
          .put("infoPort", 0)
          .put("ipcPort", 0)
          .put("networkLocation", getRackPath(block, index));
      storageTypes.add(STORAGE_TYPE);
    }
    return json;
  }

  private static String getHost(String address) {
    return address.substring(0, address.lastIndexOf(':'));
  }

  private static String getRackPath(BlockLocation block, int index) {
    String rack = block.racks().get(index);
    return "/" + (rack.isEmpty() ? "default-rack" : rack);
  }
}
