package io.chainfs.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.mount.fuse.Attributes;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  private final NodeTable nodes = new NodeTable("/", createAttributes(NodeTable.ROOT_ID, true));

  @Test
  void lookupFromBeforeARenameKeepsTheNewName() throws IOException {
    long lookupNanos = System.nanoTime();
    Node node = registerEntry(2, false);
    nodes.setLocation(node, createLocation("renamed"), System.nanoTime() + 1);

    nodes.registerEntry(createLocation("2"), node.attributes, lookupNanos);

    assertThat(nodes.getPath(node)).isEqualTo("/renamed");
  }

  @Test
  void evictionOmitsOpenFilesAndTheRoot() throws IOException {
    Node oldest = registerEntry(2, false);
    Node directory = registerEntry(3, true);
    registerEntry(4, false).openCount.incrementAndGet();
    Node newest = registerEntry(5, false);

    assertThat(nodes.listExcessNodes(5)).isEmpty();
    assertThat(nodes.listExcessNodes(4)).containsExactly(oldest);
    assertThat(nodes.listExcessNodes(0)).containsExactly(directory, newest, oldest);
  }

  @Test
  void unreportedWriteErrorOutlastsTheKernelsReferences() throws IOException {
    Node node = registerEntry(2, false);
    node.writeErrors.recordError(new IOException("quota"), /* reported= */ false);

    nodes.removeReferences(2, 1);

    assertThat(registerEntry(2, false)).isSameAs(node);
  }

  private Node registerEntry(long id, boolean directory) throws IOException {
    return nodes.registerEntry(
        createLocation(Long.toString(id)), createAttributes(id, directory), System.nanoTime());
  }

  private Node.Location createLocation(String name) throws IOException {
    return new Node.Location(nodes.getNode(NodeTable.ROOT_ID), name);
  }

  private static Attributes createAttributes(long id, boolean directory) {
    Instant time = Instant.EPOCH;
    return new Attributes(id, directory, 0, 0, 0755, false, time, time, time);
  }
}
