package io.chainfs.bench.wal;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.workload.Target;
import io.chainfs.bench.workload.WorkloadCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code bench wal}. */
@Command(
    name = "wal",
    description =
        "Run open-loop log writers and measure flush latency from each record's due time.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  chainfs bench wal --storage-nodes 12 --writers 2000 --mode async",
      "  chainfs bench wal --writers 60 --fault kill@5s --plot kill.svg"
    })
public final class WalCommand extends WorkloadCommand {
  @Mixin private WalOptions options = new WalOptions();

  @Override
  protected List<Fault> listFaults() {
    return options.faults;
  }

  @Override
  protected void validateOptions() {
    options.validate();
  }

  @Override
  protected Report runWorkload(Target target, Backend backend, PrintWriter progress)
      throws IOException, InterruptedException {
    return new WalBenchmark(options, target, backend, progress).run();
  }
}
