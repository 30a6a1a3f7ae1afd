package io.chainfs.gateway.webhdfs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.gateway.support.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The WebHDFS operations that locate blocks. */
record BlockQueries(Exchange exchange, ChainFsClient client, String path) {
  private static final String STORAGE_TYPE = "DISK";

  void sendBlockLocations() throws IOException {
    exchange.sendJson(
        "BlockLocations",
        Map.of(
            "BlockLocation", locateBlocks().stream().map(BlockQueries::convertLocation).toList()));
  }

  /** The schema of {@code GET_BLOCK_LOCATIONS}, which Hadoop uses before 3.4. */
  void sendLocatedBlocks() throws IOException {
    List<BlockLocation> blocks = locateBlocks();
    FileStatus status = client.resolveLength(client.getStatus(path));
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("fileLength", status.length())
            .put("isUnderConstruction", status.open())
            .put("isLastBlockComplete", status.length() > 0 && !status.open())
            .putNull("lastLocatedBlock");
    ArrayNode locatedBlocks = json.putArray("locatedBlocks");
    for (BlockLocation block : blocks) {
      ObjectNode located = convertLocatedBlock(block);
      locatedBlocks.add(located);
      if (block.offset() + block.length() == status.length()) {
        json.set("lastLocatedBlock", located);
      }
    }
    exchange.sendJson("LocatedBlocks", json);
  }

  private List<BlockLocation> locateBlocks() throws IOException {
    return client.getBlockLocations(
        path,
        exchange.findLong("offset").orElse(0L),
        exchange.findLong("length").orElse(Long.MAX_VALUE));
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
