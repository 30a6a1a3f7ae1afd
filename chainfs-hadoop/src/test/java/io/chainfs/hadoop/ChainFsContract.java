package io.chainfs.hadoop;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;

/** The behavior that Hadoop's contract tests require of the connector. */
final class ChainFsContract extends AbstractFSContract {
  private static final List<String> ENABLED_OPTIONS =
      List.of(
          ContractOptions.IS_CASE_SENSITIVE,
          ContractOptions.REJECTS_SEEK_PAST_EOF,
          ContractOptions.RENAME_RETURNS_FALSE_IF_DEST_EXISTS,
          ContractOptions.RENAME_RETURNS_FALSE_IF_SOURCE_MISSING,
          ContractOptions.SUPPORTS_APPEND,
          ContractOptions.SUPPORTS_ATOMIC_DIRECTORY_DELETE,
          ContractOptions.SUPPORTS_ATOMIC_RENAME,
          ContractOptions.SUPPORTS_BLOCK_LOCALITY,
          ContractOptions.SUPPORTS_CONCAT,
          ContractOptions.SUPPORTS_GETFILESTATUS,
          ContractOptions.SUPPORTS_HFLUSH,
          ContractOptions.SUPPORTS_HSYNC,
          ContractOptions.SUPPORTS_POSITIONED_READABLE,
          ContractOptions.SUPPORTS_SEEK,
          ContractOptions.SUPPORTS_SETTIMES,
          ContractOptions.SUPPORTS_STRICT_EXCEPTIONS,
          ContractOptions.SUPPORTS_UNBUFFER,
          ContractOptions.SUPPORTS_UNIX_PERMISSIONS,
          ContractOptions.TEST_ROOT_TESTS_ENABLED,
          ContractOptions.VECTOR_IO_EARLY_EOF_CHECK,
          ContractOptions.VECTOR_IO_OVERLAPPING_RANGES);

  ChainFsContract(Configuration configuration) {
    super(configuration);
    ENABLED_OPTIONS.forEach(option -> configuration.setBoolean(getConfKey(option), true));
  }

  @Override
  public FileSystem getTestFileSystem() throws IOException {
    return getFileSystem(SharedCluster.CLUSTER.getUri());
  }

  @Override
  public String getScheme() {
    return "chainfs";
  }

  @Override
  public Path getTestPath() {
    return new Path("/test");
  }
}
