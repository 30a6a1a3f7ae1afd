package io.chainfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.GatewayProcess;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A change that times out at a paused leader may take effect, so its error is no refusal. */
class UnknownOutcomeIT extends GatewayTestBase {
  private static final int WRITER_COUNT = 8;

  private record FailedAppend(String path, long offset, HttpResponse<String> response) {}

  @BeforeAll
  static void shortenTimeouts() throws IOException {
    gateway.close();
    gateway =
        new GatewayProcess(
            CLUSTER.getUri(),
            "--set",
            "client.metadata.timeout=3s",
            "--set",
            "client.write.timeout=3s");
  }

  @Test
  void timeoutOfAChangeHasStatus500AndThatOfAReadHas403() throws Exception {
    await()
        .atMost(TIMEOUT)
        .until(() -> sendRequest("PUT", "/first?op=MKDIRS", "").statusCode() == 200);
    getMember().pause();
    try {
      HttpResponse<String> response = sendRequest("PUT", "/second?op=MKDIRS", "");

      assertThat(response.statusCode()).isEqualTo(500);
      assertThat(response.body()).contains("TIMEOUT", "may have been applied");
      assertThat(sendRequest("GET", "/?op=GETFILESTATUS", "").statusCode()).isEqualTo(403);
    } finally {
      getMember().resume();
    }
  }

  /** A pause hits the publication of an append only by chance, so it is repeated until it does. */
  @Test
  void failedAppendIsStoredOnlyWithStatus500() throws Exception {
    boolean stored = false;
    while (!stored) {
      for (FailedAppend append : pauseMemberDuringAppends()) {
        client.recoverLease(append.path());
        if (client.getStatus(append.path()).length() > append.offset()) {
          assertThat(append.response().statusCode()).as(append.response().body()).isEqualTo(500);
          stored = true;
        }
      }
    }
  }

  private static List<FailedAppend> pauseMemberDuringAppends() throws Exception {
    AtomicLong appendCount = new AtomicLong();
    List<FutureTask<FailedAppend>> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      String path = "/" + UUID.randomUUID();
      writeText(path, "");
      writers.add(new FutureTask<>(() -> appendUntilFailure(path, appendCount)));
    }
    writers.forEach(writer -> new Thread(writer).start());
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                appendCount.get() > 10 * WRITER_COUNT
                    || writers.stream().allMatch(FutureTask::isDone));
    getMember().pause();
    try {
      List<FailedAppend> failures = new ArrayList<>();
      for (FutureTask<FailedAppend> writer : writers) {
        failures.add(writer.get());
      }
      return failures;
    } finally {
      getMember().resume();
    }
  }

  private static FailedAppend appendUntilFailure(String path, AtomicLong appendCount)
      throws Exception {
    for (long offset = 0; ; offset++) {
      HttpResponse<String> response =
          sendRequest("POST", path + "?op=APPEND&data=true&offset=" + offset, "x");
      if (response.statusCode() != 200) {
        return new FailedAppend(path, offset, response);
      }
      appendCount.incrementAndGet();
    }
  }

  private static LocalNode getMember() {
    return CLUSTER.getCluster().getNode("metadata-0");
  }
}
