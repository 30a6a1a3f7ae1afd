package io.chainfs.metadata.kv;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** The ways in which a test damages one file. */
public enum FileDamage {
  BIT_FLIP,
  TRUNCATION,
  REMOVAL;

  public void damageFile(Path file, Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = random.nextInt(content.length);
    switch (this) {
      case BIT_FLIP -> {
        content[offset] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, content);
      }
      case TRUNCATION -> Files.write(file, Arrays.copyOf(content, offset));
      case REMOVAL -> Files.delete(file);
    }
  }
}
