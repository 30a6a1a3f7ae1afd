package io.chainfs.flink;

import java.io.IOException;
import java.net.URI;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.fs.RecoverableWriter;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/**
 * What a checkpoint stores for an uncommitted file.
 *
 * @param length the bytes of {@code stagingPath} that belong to the checkpoint; all are durable
 */
record StagedFile(Path targetPath, Path stagingPath, long length)
    implements RecoverableWriter.ResumeRecoverable {
  StagedFile withLength(long newLength) {
    return new StagedFile(targetPath, stagingPath, newLength);
  }

  /** Serializes a staged file as either of Flink's recoverable types. */
  record Serializer<T>(Class<T> type) implements SimpleVersionedSerializer<T> {
    private static final int VERSION = 1;

    /** "CHFS" in ASCII. It distinguishes the state that another file system wrote. */
    private static final int MAGIC = 0x43484653;

    @Override
    public int getVersion() {
      return VERSION;
    }

    @Override
    public byte[] serialize(T recoverable) throws IOException {
      StagedFile file = (StagedFile) recoverable;
      DataOutputSerializer output = new DataOutputSerializer(256);
      output.writeInt(MAGIC);
      output.writeUTF(file.targetPath().toUri().toString());
      output.writeUTF(file.stagingPath().toUri().toString());
      output.writeLong(file.length());
      return output.getCopyOfBuffer();
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      int magic = input.readInt();
      if (version != VERSION || magic != MAGIC) {
        throw new IOException(
            "the writer state has version=%d magic=%08x, but ChainFS expects version=%d magic=%08x"
                .formatted(version, magic, VERSION, MAGIC));
      }
      return type.cast(
          new StagedFile(
              new Path(URI.create(input.readUTF())),
              new Path(URI.create(input.readUTF())),
              input.readLong()));
    }
  }
}
