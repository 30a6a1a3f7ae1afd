package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.jspecify.annotations.Nullable;

/**
 * The status of an open file whose storage nodes did not answer a listing. Hadoop cannot express a
 * lower bound, so the first use of the length or the locations asks them again, and throws if that
 * fails. A deserialized copy has no client, and throws unless the length was known by then.
 */
final class UnknownLengthStatus extends LocatedFileStatus {
  /** The inherited length, which only {@code toString} shows. */
  static final long UNKNOWN_LENGTH = -1;

  private static final String SHELL_COMMAND_CLASS = "org.apache.hadoop.fs.shell.Command";
  private static final long serialVersionUID = 1;

  private record Source(ChainFsClient client, io.chainfs.client.FileStatus status) {}

  private final transient @Nullable Source source;
  private volatile @Nullable LocatedFileStatus resolved;

  UnknownLengthStatus(
      FileStatus attributes, ChainFsClient client, io.chainfs.client.FileStatus status) {
    super(attributes, null);
    source = new Source(client, status);
  }

  @Override
  public long getLen() {
    // readFields replaces the inherited length.
    return super.getLen() == UNKNOWN_LENGTH ? resolveUnchecked().getLen() : super.getLen();
  }

  @Override
  public BlockLocation[] getBlockLocations() {
    return resolveUnchecked().getBlockLocations();
  }

  @Override
  @SuppressWarnings("deprecation")
  public void write(DataOutput output) throws IOException {
    resolveStatus();
    super.write(output);
  }

  private LocatedFileStatus resolveUnchecked() {
    try {
      return resolveStatus();
    } catch (IOException e) {
      // The shell handles only an IOException. Other callers do not expect one from a getter.
      if (StackWalker.getInstance()
          .walk(
              frames ->
                  frames.anyMatch(frame -> frame.getClassName().equals(SHELL_COMMAND_CLASS)))) {
        UnknownLengthStatus.<RuntimeException>throwUndeclared(e);
      }
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @SuppressWarnings("unchecked")
  private static <E extends Exception> void throwUndeclared(Exception error) throws E {
    throw (E) error;
  }

  private LocatedFileStatus resolveStatus() throws IOException {
    LocatedFileStatus result = resolved;
    if (result != null) {
      return result;
    }
    if (source == null) {
      throw new IOException("the length of " + getPath() + " was unknown when it was serialized");
    }
    ChainFsClient client = source.client();
    var status = HadoopErrors.call(() -> client.resolveLength(source.status()));
    var blocks = HadoopErrors.call(() -> client.getBlockLocations(List.of(status))).get(0);
    result =
        new LocatedFileStatus(
            Conversions.convertStatus(client, getPath().toUri(), status),
            Conversions.convertLocations(status, blocks));
    resolved = result;
    return result;
  }
}
