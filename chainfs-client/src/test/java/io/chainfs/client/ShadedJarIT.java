package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

class ShadedJarIT {
  @Test
  void everyBundledLibraryIsRelocated() throws Exception {
    File file =
        new File(ChainFsClient.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarFile jar = new JarFile(file)) {
      assertThat(
              jar.stream().map(JarEntry::getName).filter(name -> name.matches(".*\\.(class|so)")))
          .contains("io/chainfs/shaded/io/netty/buffer/ByteBuf.class")
          .allMatch(name -> name.startsWith("io/chainfs/") || name.contains("/libio_chainfs_"));
    }
  }
}
