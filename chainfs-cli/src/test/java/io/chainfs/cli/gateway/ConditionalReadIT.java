package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.testing.ExpectedFailure;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The validators of {@code OPEN}, which keep a series of ranges within one version of a file. */
class ConditionalReadIT extends GatewayTestBase {
  /** Each change but the last keeps the length, and the modification time is set back. */
  @ParameterizedTest
  @ValueSource(
      strings = {"overwrite", "rename", "truncate and append", "truncate and concat", "append"})
  void everyChangeOfTheContentChangesTheTag(String change) throws Exception {
    String path = "/" + change.replace(' ', '-');
    writeText(path, "first");
    writeText(path + "-source", change.equals("rename") ? "other" : "xx");
    Instant modificationTime = client.getStatus(path).modificationTime();
    String tag = readTag(path);
    if (change.startsWith("truncate")) {
      client.truncate(path, 3);
    }
    switch (change) {
      case "overwrite" -> sendRequest("PUT", path + "?op=CREATE&overwrite=true", "other");
      case "rename" -> client.rename(path + "-source", path, true);
      case "truncate and concat" -> client.concat(path, List.of(path + "-source"));
      default -> sendRequest("POST", path + "?op=APPEND", "xx");
    }
    client.setTimes(path, modificationTime, null);

    assertThat(readRange(path, "If-Match", tag).statusCode()).isEqualTo(412);
    assertThat(readRange(path, "If-Range", tag).body()).isEqualTo(readText(path));
    assertThat(readRange(path, "If-None-Match", tag).statusCode()).isEqualTo(206);
  }

  @Test
  void unchangedContentKeepsItsTag() throws Exception {
    writeText("/stable", "content");
    String tag = readTag("/stable");
    client.setMode("/stable", 0600);
    client.rename("/stable", "/moved");

    assertThat(readRange("/moved", "If-Match", "\"other\", " + tag).body()).isEqualTo("ntent");
    assertThat(readRange("/moved", "If-Range", tag).body()).isEqualTo("ntent");
    assertThat(readRange("/moved", "If-Match", "W/" + tag).statusCode()).isEqualTo(412);
    for (String cachedTag : List.of(tag, "W/" + tag, "*")) {
      assertThat(readRange("/moved", "If-None-Match", cachedTag))
          .extracting(HttpResponse::statusCode, HttpResponse::body)
          .containsExactly(304, "");
    }
  }

  @Test
  void flushChangesTheTagOfAnOpenFileWhichHasNoDate() throws Exception {
    try (OutputStream log = client.create("/log")) {
      String emptyTag = readTag("/log");
      log.write("one".getBytes(UTF_8));
      log.flush();
      String tag = readTag("/log");
      log.write("two".getBytes(UTF_8));
      log.flush();

      assertThat(List.of(emptyTag, tag, readTag("/log"))).doesNotHaveDuplicates();
      assertThat(sendRequest("HEAD", "/log?op=OPEN", "").headers().firstValue("Last-Modified"))
          .isEmpty();
      assertThat(
              readRange("/log", "If-Unmodified-Since", "Fri, 01 Jan 2100 00:00:00 GMT")
                  .statusCode())
          .isEqualTo(412);
    }
  }

  @Test
  void dateNeverProvesThatACopyIsCurrent() throws Exception {
    writeText("/dated", "content");
    client.setTimes("/dated", Instant.parse("2020-01-01T00:00:00.900Z"), null);
    String date =
        sendRequest("HEAD", "/dated?op=OPEN", "")
            .headers()
            .firstValue("Last-Modified")
            .orElseThrow();

    assertThat(date).isEqualTo("Wed, 01 Jan 2020 00:00:00 GMT");
    assertThat(readRange("/dated", "If-Unmodified-Since", date).statusCode()).isEqualTo(206);
    assertThat(readRange("/dated", "If-Modified-Since", date).statusCode()).isEqualTo(206);
    assertThat(readRange("/dated", "If-Range", date).body()).isEqualTo("content");
  }

  /** fsspec's requests. They are the same for a reader that continues and for a new one. */
  @Test
  @ExpectedFailure("second range")
  void rangesWithoutAConditionStayInOneVersion() throws Exception {
    writeText("/mixed", "old,old");
    assertThat(sendRequest("GET", "/mixed?op=OPEN&offset=0&length=4", "").body()).isEqualTo("old,");
    sendRequest("PUT", "/mixed?op=CREATE&overwrite=true", "new,new");
    assertThat(sendRequest("GET", "/mixed?op=OPEN&offset=4&length=3", "").body())
        .as("second range")
        .isNotEqualTo("new");
  }

  private static String readTag(String path) throws Exception {
    return sendRequest("HEAD", path + "?op=OPEN", "").headers().firstValue("ETag").orElseThrow();
  }

  private static HttpResponse<String> readRange(String path, String header, String value)
      throws Exception {
    return HTTP.send(
        createRequest(path + "?op=OPEN").header("Range", "bytes=2-").header(header, value).build(),
        BodyHandlers.ofString());
  }
}
