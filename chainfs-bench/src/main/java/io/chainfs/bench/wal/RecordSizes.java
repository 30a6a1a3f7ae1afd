package io.chainfs.bench.wal;

import io.chainfs.bench.support.Content;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.config.Units;
import java.io.Serializable;

/** A weighted distribution of record sizes. Immutable. */
final class RecordSizes implements Serializable {
  private static final long serialVersionUID = 1;
  private static final int MAX_RECORD_SIZE = 64 << 20;

  static final class Converter extends OptionValues.Converter<RecordSizes> {
    Converter() {
      super(RecordSizes::new);
    }
  }

  private final String text;
  private final int[] sizes;
  private final long[] cumulativeWeights;
  private final double meanSize;

  /** Parses {@code SIZE[:WEIGHT],...}. */
  RecordSizes(String text) {
    this.text = text;
    String[] entries = text.split(",", -1);
    sizes = new int[entries.length];
    cumulativeWeights = new long[entries.length];
    long totalWeight = 0;
    long weightedSum = 0;
    for (int index = 0; index < entries.length; index++) {
      String[] fields = entries[index].strip().split(":", 2);
      long size = Units.parseSize(fields[0]);
      OptionValues.checkRange("size", size, 1, MAX_RECORD_SIZE);
      String weightText = fields.length == 1 ? "1" : fields[1];
      OptionValues.checkArgument(
          weightText.matches("[1-9][0-9]{0,5}"),
          "weight=" + weightText + " is not an integer in the range [1, 999999]");
      int weight = Integer.parseInt(weightText);
      totalWeight += weight;
      weightedSum += size * weight;
      sizes[index] = (int) size;
      cumulativeWeights[index] = totalWeight;
    }
    meanSize = (double) weightedSum / totalWeight;
  }

  /** Returns a pseudo-random size that depends only on {@code key}. */
  int selectSize(long key) {
    if (sizes.length == 1) {
      return sizes[0];
    }
    long sample = Math.floorMod(Content.computeHash(key), cumulativeWeights[sizes.length - 1]);
    int index = 0;
    while (sample >= cumulativeWeights[index]) {
      index++;
    }
    return sizes[index];
  }

  double getMeanSize() {
    return meanSize;
  }

  @Override
  public String toString() {
    return text;
  }
}
