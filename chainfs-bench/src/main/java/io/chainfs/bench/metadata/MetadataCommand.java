package io.chainfs.bench.metadata;

import static io.chainfs.bench.support.OptionValues.checkArgument;
import static io.chainfs.bench.support.OptionValues.checkPositive;
import static io.chainfs.bench.support.OptionValues.checkRange;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.fault.FaultEvent;
import io.chainfs.bench.fault.FaultSchedule;
import io.chainfs.bench.support.ClientPool;
import io.chainfs.bench.support.ClosedLoop;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.OptionValues.DurationConverter;
import io.chainfs.bench.support.OptionValues.SizeConverter;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import io.chainfs.bench.workload.Target;
import io.chainfs.bench.workload.WorkloadCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench metadata}. */
@Command(
    name = "metadata",
    description = "Measure operations on small files, lease recovery, and bursts of rolling logs.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  chainfs bench metadata --operations recover --recover-files 1,200,2000",
      "  chainfs bench metadata --operations create --fault kill@3s,target=leader"
    })
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class MetadataCommand extends WorkloadCommand {
  enum Operation {
    CREATE,
    STAT,
    READ,
    RECOVER,
    ROLL;

    @Override
    public String toString() {
      return OptionValues.formatEnum(this);
    }
  }

  @Option(
      names = "--operations",
      paramLabel = "OPERATION",
      split = ",",
      defaultValue = "create,stat,read,recover",
      description = "The measurements; there is also roll. stat and read use the files of create.")
  private List<Operation> operations;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      defaultValue = "64",
      description = "Concurrent callers.")
  private int threadCount;

  @Option(
      names = "--shared-client",
      description = "Use one client instead of one per thread or abandoned file.")
  private boolean sharedClient;

  @Option(
      names = "--file-size",
      paramLabel = "SIZE",
      defaultValue = "1KiB",
      converter = SizeConverter.class,
      description = "Size of each file.")
  private long fileSize;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "Time under load before each measurement.")
  private Duration warmup;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Length of each measurement.")
  private Duration duration;

  @Option(
      names = "--recover-files",
      paramLabel = "COUNT",
      split = ",",
      defaultValue = "1,200",
      description = "Numbers of open files whose leases are recovered at once.")
  private List<Integer> recoverFileCounts;

  @Option(
      names = "--roll-logs",
      paramLabel = "COUNT",
      defaultValue = "2000",
      description = "Logs that are closed, renamed and created at once.")
  private int logCount;

  @Option(
      names = "--roll-bursts",
      paramLabel = "COUNT",
      defaultValue = "10",
      description = "How often they are. Each burst is reported.")
  private int burstCount;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      converter = Fault.Converter.class,
      description = "A fault during create. " + Fault.OPTION_DESCRIPTION)
  private List<Fault> faults = new ArrayList<>();

  private final ErrorLog errors = new ErrorLog();
  private final Report report = new Report();

  @Override
  protected List<Fault> listFaults() {
    return faults;
  }

  @Override
  protected void validateOptions() {
    checkRange("--threads", threadCount, 1, 10_000);
    checkRange("--file-size", fileSize, 0, 1L << 30);
    checkRange("--roll-logs", logCount, 1, 10_000);
    checkRange("--roll-bursts", burstCount, 1, 1000);
    checkPositive("--duration", duration);
    recoverFileCounts.forEach(count -> checkRange("--recover-files", count, 1, 10_000));
    Fault.checkTimes(faults, duration);
    boolean needsFiles =
        operations.contains(Operation.STAT)
            || operations.contains(Operation.READ)
            || !faults.isEmpty();
    checkArgument(
        !needsFiles || operations.contains(Operation.CREATE),
        "stat, read and --fault require create in --operations");
  }

  @Override
  protected Report runWorkload(Target target, Backend backend, PrintWriter progress)
      throws IOException, InterruptedException {
    report
        .put("workload", "metadata")
        .put(
            "configuration",
            new Report()
                .put("backend", target.backend().name())
                .put("threads", threadCount)
                .put("file_bytes", fileSize));
    try (ClientPool pool = new ClientPool(backend)) {
      BackendClient client = pool.connect();
      if (operations.contains(Operation.CREATE)) {
        measureSmallFiles(target, connectClients(pool, threadCount), progress);
      }
      if (operations.contains(Operation.RECOVER)) {
        progress.println("Measuring lease recovery");
        report.put("lease_recovery", measureLeaseRecovery(target, pool, client));
      }
      if (operations.contains(Operation.ROLL)) {
        progress.println("Measuring bursts of rolling logs");
        List<BackendClient> writers = connectClients(pool, logCount);
        // Threads that reach an unlinked lambda together each link it, which takes them seconds.
        new RollWorkload(
                client, List.of(client), target.runDirectory() + "/first", fileSize, errors)
            .measureBursts(1);
        report.putReports(
            "roll",
            new RollWorkload(client, writers, target.runDirectory(), fileSize, errors)
                .measureBursts(burstCount));
      }
      target.deleteRunDirectory(client, errors);
    }
    return report.putErrors(errors);
  }

  private void measureSmallFiles(Target target, List<BackendClient> clients, PrintWriter progress)
      throws IOException, InterruptedException {
    SmallFiles files = new SmallFiles(clients, target.runDirectory(), fileSize);
    FaultSchedule schedule = new FaultSchedule(target.cluster(), target.network(), faults);
    Window createWindow = startWindow();
    schedule.start(createWindow, errors, progress);
    measureOperation(Operation.CREATE, createWindow, progress, files::createFile);
    report.putReports("faults", schedule.awaitEvents().stream().map(FaultEvent::toReport).toList());
    measureOperation(Operation.STAT, startWindow(), progress, files::statRandomFile);
    measureOperation(Operation.READ, startWindow(), progress, files::readNextFile);
    if (errors.getCount() == 0) {
      progress.println("Verifying");
      Tasks.runParallel("verify", threadCount, threadCount, errors, files::readRemainingFiles);
    }
  }

  private void measureOperation(
      Operation operation, Window window, PrintWriter progress, Tasks.IndexedTask task)
      throws InterruptedException {
    if (operations.contains(operation) && errors.getCount() == 0) {
      String name = operation.toString();
      progress.println("Measuring " + name);
      report.put(name, ClosedLoop.measureOperation(name, threadCount, window, errors, task));
    }
  }

  private Report measureLeaseRecovery(Target target, ClientPool pool, BackendClient client)
      throws IOException, InterruptedException {
    LeaseRecoveryWorkload workload =
        new LeaseRecoveryWorkload(client, target.runDirectory(), fileSize, errors);
    List<BackendClient> writers = connectClients(pool, Collections.max(recoverFileCounts));
    long warmupEnd = startWindow().start();
    while (System.nanoTime() < warmupEnd && errors.getCount() == 0) {
      workload.recoverFiles(writers.subList(0, Math.min(writers.size(), threadCount)));
    }
    Report results = new Report();
    for (int fileCount : recoverFileCounts) {
      results.put("files_" + fileCount, workload.recoverFiles(writers.subList(0, fileCount)));
    }
    return results;
  }

  private List<BackendClient> connectClients(ClientPool pool, int count) throws IOException {
    return sharedClient ? Collections.nCopies(count, pool.connect()) : pool.connect(count);
  }

  private Window startWindow() {
    return Window.startAt(Instant.now(), warmup, duration);
  }
}
