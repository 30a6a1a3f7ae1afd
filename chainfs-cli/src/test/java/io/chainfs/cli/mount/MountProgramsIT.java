package io.chainfs.cli.mount;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.bench.support.Tasks;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs unchanged programs in {@code $FIRST}, and checks the results through a second mount of that
 * directory, {@code $SECOND}. {@code $CACHED} is a third, with {@code --allow-page-cache}. {@code
 * .ci/install-mount-programs} installs the programs.
 */
@ExtendWith(RequiresFuse.class)
class MountProgramsIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("block.size", "1MiB"));

  /** Set by the profile {@code mount-programs}. */
  private static final String PROGRAMS_PROPERTY = "chainfs.mount.programs";

  private static final String CREATE_TREE =
      """
      mkdir -p "$LOCAL/tree/a b/empty" "$LOCAL/tree/é"
      seq 400000 >"$LOCAL/tree/a b/large"
      for index in {1..20}; do echo "line $index" >"$LOCAL/tree/é/$index"; done
      : >"$LOCAL/tree/empty"
      chmod 444 "$LOCAL/tree/é/1"
      chmod 700 "$LOCAL/tree/é"
      find "$LOCAL/tree" -exec touch -d @1700000000 {} +
      list_tree() { (cd "$1" && find . -printf '%p %y %m %T@\\n' | sort); }
      compare_tree() {
        diff -r "$LOCAL/tree" "$SECOND/$1"
        diff <(list_tree "$LOCAL/tree") <(list_tree "$SECOND/$1")
      }
      """;

  private static MountProcess first;
  private static MountProcess second;
  private static MountProcess cached;

  @TempDir Path localDirectory;
  private String name;

  @BeforeAll
  static void startMounts() throws IOException {
    first = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of());
    second = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of());
    cached = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of(), "--allow-page-cache");
  }

  @AfterAll
  static void stopMounts() throws IOException {
    first.close();
    second.close();
    cached.close();
  }

  @BeforeEach
  void selectDirectory(TestInfo test) {
    name = test.getTestMethod().orElseThrow().getName();
  }

  @Test
  void systemCallsBehaveAsDocumented() throws IOException {
    Path script = Path.of("src/test/python/check_mount.py").toAbsolutePath();
    assertThat(runScript("python3 '" + script + "'")).endsWith("\nOK\n");
  }

  @Test
  void coreutilsCopyEditAndDeleteFiles() throws IOException {
    String script =
        """
        cp -a "$LOCAL/tree" copy
        mv copy moved
        compare_tree moved
        printf 'b\\nc\\na\\n' >list
        echo d | tee -a list >/dev/null
        sort -o list list
        truncate -s 6 list
        printf z | dd of=list oflag=append,dsync conv=notrunc status=none
        cp list copy
        install -m 600 copy installed
        sed -i s/a/A/ installed
        touch installed
        sync installed
        rm -r moved list copy
        ls "$SECOND"
        cat "$SECOND/installed"
        """;
    assertThat(runScript(CREATE_TREE + script)).isEqualTo("installed\nA\nb\nc\nz");
  }

  /** Skipped on a kernel with the fix, whose path check_mount.py tests through {@code O_DIRECT}. */
  @Test
  @ExpectedFailure("byte count at the former end")
  void sendfileAtTheFormerEndSeesARemoteFlush() throws IOException {
    String byteCount = copyAfterRemoteFlush("os.sendfile(os.pipe()[1], 3, 3, 100)");
    assumeFalse(byteCount.equals("3"), "this kernel's sendfile honors direct I/O");
    assertThat(byteCount).as("byte count at the former end").isEqualTo("3");
  }

  @Test
  @ExpectedFailure("byte count at the former end")
  void copyFileRangeAtTheFormerEndSeesARemoteFlush() throws IOException {
    String byteCount = copyAfterRemoteFlush("os.copy_file_range(3, 4, 100, 3)");
    assumeFalse(byteCount.equals("3"), "this kernel's copy_file_range asks the mount");
    assertThat(byteCount).as("byte count at the former end").isEqualTo("3");
  }

  /**
   * The reading mount is stopped, so it cannot raise the length. A refused page is no wrong count.
   */
  private String copyAfterRemoteFlush(String call) throws IOException {
    String script =
        """
        printf old >log
        exec 3<"$SECOND/log" 4>"$SECOND/copy"
        python3 - <<'END'
        import errno, os, signal, threading
        writer = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        os.kill(%1$d, signal.SIGSTOP)
        try:
            os.write(writer, b"new")
        finally:
            threading.Timer(0.5, os.kill, (%1$d, signal.SIGCONT)).start()
        try:
            print(%2$s)
        except OSError as error:
            print(3 if error.errno in (errno.EINVAL, errno.EIO) else error)
        END
        """;
    return runScript(script.formatted(second.getProcess().pid(), call)).strip();
  }

  /** The pause delays a reply with the former length until the request of lseek is queued. */
  @Test
  void endOfFileBesideDelayedStatCallsSeesARemoteTruncation() throws IOException {
    String script =
        """
        python3 - <<'END'
        import os, signal, threading, time
        writer = os.open("log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        reader = os.open(os.environ["SECOND"] + "/log", os.O_RDONLY)
        pid = int(os.environ["PID"])
        def repeat_stat():
            while True:
                os.fstat(reader)
        for _ in range(4):
            threading.Thread(target=repeat_stat, daemon=True).start()
        for _ in range(500):
            os.write(writer, b"abc")
            os.fstat(reader)
            time.sleep(0.01)
            os.kill(pid, signal.SIGSTOP)
            try:
                os.ftruncate(writer, 1)
            finally:
                threading.Timer(0.02, os.kill, (pid, signal.SIGCONT)).start()
            if (length := os.lseek(reader, 0, os.SEEK_END)) != 1:
                break
        print(length)
        END
        """;
    assertThat(runScript("export PID=" + second.getProcess().pid() + "\n" + script))
        .as("end of file after a remote truncation")
        .isEqualTo("1\n");
  }

  /** The kernel only tries the lock that a rename between directories holds. */
  @Test
  void remotelyMovedDirectoryOpensBesideLocalRenames() throws IOException {
    String script =
        """
        mkdir incoming done left right
        touch left/file
        python3 - <<'END'
        import errno, os, threading
        first, second = os.environ["FIRST"], os.environ["SECOND"]
        def repeat_rename():
            while True:
                os.rename("left/file", "right/file")
                os.rename("right/file", "left/file")
        threading.Thread(target=repeat_rename, daemon=True).start()
        result = "opened"
        for index in range(500):
            os.mkdir(f"incoming/{index}")
            os.rename(f"{second}/incoming/{index}", f"{second}/done/{index}")
            try:
                os.listdir(f"{first}/done/{index}")
            except OSError as error:
                result = errno.errorcode[error.errno]
                break
        print(result)
        END
        """;
    assertThat(runScript(script)).as("result of opening a moved directory").isEqualTo("opened\n");
  }

  @Test
  void incrementalTarStoresARotatedLog() throws IOException {
    String script =
        """
        mkdir logs "$LOCAL/restored"
        echo one >logs/log.1; echo two >logs/log
        stat logs/* >/dev/null; sleep 0.1
        tar -g "$LOCAL/state" -cf "$LOCAL/0.tar" logs
        mv logs/log.1 logs/log.2; mv logs/log logs/log.1; echo three >logs/log
        tar -g "$LOCAL/state" -cf "$LOCAL/1.tar" logs
        for level in 0 1; do tar -C "$LOCAL/restored" -g /dev/null -xf "$LOCAL/$level.tar"; done
        diff -r logs "$LOCAL/restored/logs"
        """;
    assertThat(runScript(script)).isEmpty();
  }

  @Test
  void javaCopiesFiles() throws IOException {
    runScript("seq 400000 >file");
    Path source = Path.of(name, "file");
    Files.copy(second.getDirectory().resolve(source), localDirectory.resolve("copied"));
    try (FileChannel input = FileChannel.open(cached.getDirectory().resolve(source));
        FileChannel output =
            FileChannel.open(localDirectory.resolve("transferred"), CREATE, WRITE)) {
      while (output.size() < input.size()) {
        input.transferTo(output.size(), input.size(), output);
      }
    }
    runScript("for name in copied transferred; do seq 400000 | cmp - \"$LOCAL/$name\"; done");
  }

  @Test
  void tarAndGrepReadAndWriteTrees() throws IOException {
    String script =
        """
        tar -czf archive.tgz -C "$LOCAL" tree
        tar -xpzf "$SECOND/archive.tgz"
        compare_tree tree
        tar -df archive.tgz -C "$SECOND"
        cd "$SECOND"
        grep -rx -e 'line 17' -e 399999 tree | sort
        """;
    assertThat(runScript(CREATE_TREE + script))
        .isEqualTo("tree/a b/large:399999\ntree/é/17:line 17\n");
  }

  @Test
  @EnabledIfSystemProperty(named = PROGRAMS_PROPERTY, matches = "true")
  void rsyncTransfersOnlyChanges() throws IOException {
    String script =
        """
        rsync -a "$LOCAL/tree" .
        compare_tree tree
        seq 10 >>"$LOCAL/tree/a b/large"
        rm "$LOCAL/tree/empty"
        touch -d @1700000001 "$LOCAL/tree" "$LOCAL/tree/a b/large"
        rsync -a --delete --no-whole-file "$LOCAL/tree" .
        compare_tree tree
        rsync -ai "$LOCAL/tree" "$SECOND"
        """;
    assertThat(runScript(CREATE_TREE + script)).isEmpty();
  }

  @Test
  void tailFollowsLogOfAnotherMountAcrossRotation() throws IOException {
    String script =
        """
        exec 3>>log
        tail -s 0.05 --pid $$ -n +1 -f "$SECOND/log" >"$LOCAL/descriptor" 3>&- &
        tail -s 0.05 --pid $$ -n +1 -F "$SECOND/log" >"$LOCAL/name" 2>/dev/null 3>&- &
        wait_for_line() { until grep -qx "$1" "$LOCAL/$2"; do sleep 0.05; done; }
        echo one >&3
        wait_for_line one descriptor
        wait_for_line one name
        mv log log.1
        echo new >log
        wait_for_line new name
        echo two >&3
        wait_for_line two descriptor
        cat "$LOCAL/descriptor" "$LOCAL/name"
        """;
    assertThat(runScript(script)).isEqualTo("one\ntwo\none\nnew\n");
  }

  @Test
  @EnabledIfSystemProperty(named = PROGRAMS_PROPERTY, matches = "true")
  void logrotateRotatesLogOfRunningProgram() throws IOException {
    String script =
        """
        cat >"$LOCAL/configuration" <<END
        $FIRST/app.log {
          rotate 5
          create 0640
          compress
          delaycompress
        }
        END
        python3 - <<'END'
        import logging, logging.handlers, os, subprocess
        logging.basicConfig(format="%(message)s", handlers=[logging.handlers.WatchedFileHandler("app.log")])
        local = os.environ["LOCAL"]
        for index in range(400):
            logging.warning(index)
            if index % 100 == 50:
                subprocess.run(["logrotate", "-f", "-s", local + "/state", local + "/configuration"], check=True)
        END
        cd "$SECOND"
        zcat -f app.log.{4,3,2}.gz app.log.1 app.log | diff - <(seq 0 399)
        stat -c %a app.log
        """;
    assertThat(runScript("umask 022; chmod 755 .\n" + script)).isEqualTo("640\n");
  }

  @Test
  void pythonLoggingRotatesItsOwnFiles() throws IOException {
    String script =
        """
        python3 - <<'END'
        import logging, logging.handlers
        handler = logging.handlers.RotatingFileHandler("app.log", maxBytes=1000, backupCount=9)
        logging.basicConfig(format="%(message)s", handlers=[handler])
        for index in range(1000):
            logging.warning(index)
        END
        cd "$SECOND"
        cat app.log.{3,2,1} app.log | diff - <(seq 0 999)
        """;
    assertThat(runScript(script)).isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = PROGRAMS_PROPERTY, matches = "true")
  void fioVerifiesItsWrites() throws IOException {
    String script =
        """
        options=(--rw=write --fallocate=none --verify=crc32c --verify_state_save=0 --output=/dev/null)
        jobs=(--name=log --numjobs=4 --bs=512 --size=64k --fdatasync=1 --name=bulk --bs=2m --size=24m)
        fio --directory="$FIRST" --create_on_open=1 "${options[@]}" "${jobs[@]}"
        fio --directory="$SECOND" --verify_only "${options[@]}" "${jobs[@]}"
        stat -c %s log.3.0 bulk.0.0
        """;
    assertThat(runScript(script)).isEqualTo("65536\n25165824\n");
  }

  @Test
  @EnabledIfSystemProperty(named = PROGRAMS_PROPERTY, matches = "true")
  void pyarrowReadsAndWritesParquet() throws IOException {
    String script =
        """
        PATH=$HOME/.cache/chainfs/pyarrow/bin:$PATH python3 - <<'END'
        import os, pyarrow, pyarrow.parquet as parquet
        table = pyarrow.table({"id": range(300000), "part": [index % 3 for index in range(300000)]})
        parquet.write_table(table, "table.parquet", row_group_size=50000)
        parquet.write_to_dataset(table, "dataset", partition_cols=["part"])
        os.chdir(os.environ["SECOND"])
        for mount, memory_map in (("SECOND", False), ("CACHED", True)):
            path = os.environ[mount] + "/table.parquet"
            print(parquet.read_table(path, memory_map=memory_map).equals(table))
        print(parquet.read_table("dataset", filters=[("part", "=", 1)]).num_rows)
        END
        """;
    assertThat(runScript(script)).isEqualTo("True\nTrue\n100000\n");
  }

  @Test
  void directoryOfSeveralPagesIsListed() throws Exception {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      Tasks.runSetup(2100, 64, index -> client.createDirectories("/" + name + "/entry-" + index));
    }
    assertThat(runScript("ls -f | sort | uniq -u | wc -l; rmdir entry-1??; ls \"$SECOND\" | wc -l"))
        .isEqualTo("2102\n2000\n");
  }

  private String runScript(String script) throws IOException {
    return Shell.runScript(
        Map.of(
            "FIRST", first.getDirectory().resolve(name),
            "SECOND", second.getDirectory().resolve(name),
            "CACHED", cached.getDirectory().resolve(name),
            "LOCAL", localDirectory),
        "mkdir -p \"$FIRST\"; cd \"$FIRST\"; " + script);
  }
}
