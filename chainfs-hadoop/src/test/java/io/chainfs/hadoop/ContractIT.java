package io.chainfs.hadoop;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.contract.AbstractFSContract;

/** Runs Hadoop's contract tests through the shaded jar. */
class ContractIT extends ContractSuite {
  @Override
  AbstractFSContract createSuiteContract(Configuration configuration) {
    return new ChainFsContract(configuration);
  }
}
