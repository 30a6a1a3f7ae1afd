package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ObjectKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parsers of XML, ranges, tokens and dates, and the paging of keys. */
class DocumentPropertyTest {
  @Property(tries = 1000, seed = "1")
  void textSurvivesXmlAndTokens(@ForAll long seed) throws S3Exception {
    String key = RandomText.createText(new Random(seed), 20);
    byte[] document =
        new XmlWriter("Delete").openElement("Object").addElement("Key", key).finishDocument();
    assertThat(XmlElement.parse(document, "Delete").children().get(0).requireText("Key"))
        .isEqualTo(key);
    assertThat(Listings.decodeToken(Listings.encodeToken(key))).isEqualTo(key);
  }

  @Property(tries = 3000, seed = "2")
  void damagedInputIsParsedOrRefused(@ForAll long seed) {
    Random random = new Random(seed);
    String document =
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?><CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>&quot;%s\"</ETag></Part></CompleteMultipartUpload>"
            .formatted("a".repeat(32));
    List<Tasks.Action> parsers =
        List.of(
            () ->
                assertThat(
                        new PartList(RandomText.mutateText(random, document).getBytes(UTF_8))
                            .getEtag())
                    .endsWith("-1"),
            () -> Listings.decodeToken(RandomText.mutateText(random, "YS9iL2M")),
            () ->
                ContentRange.parseCopyRange(
                    RandomText.mutateText(random, "bytes=1-99999999999999999999"), 10),
            () ->
                Conditions.parseDate(
                    RandomText.mutateText(random, "Sun, 10 Jan 2027 05:30:00 GMT")));
    for (Tasks.Action parser : parsers) {
      try {
        parser.run();
      } catch (IOException e) {
        assertThat(e).isInstanceOf(S3Exception.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!DOCTYPE Delete [<!ENTITY a \"expanded text\">]><Delete>&a;</Delete>",
        "<Delete><Object><Object><Object><Object/></Object></Object></Object></Delete>",
        "<Delete/><Delete/>",
        "<Other/>",
        ""
      })
  void unsafeXmlIsRefused(String document) {
    assertThatThrownBy(() -> XmlElement.parse(document.getBytes(UTF_8), "Delete"))
        .isInstanceOf(S3Exception.class);
  }

  @Property(tries = 1000, seed = "3")
  void rangeSelectsTheOffsetsOfRfc9110(@ForAll long seed) throws S3Exception {
    Random random = new Random(seed);
    int length = random.nextInt(8);
    int first = random.nextInt(10);
    int last = first + random.nextInt(10);
    Map<String, LongPredicate> predicates =
        Map.of(
            "bytes=" + first + "-" + last, offset -> offset >= first && offset <= last,
            "bytes=" + first + "-", offset -> offset >= first,
            "bytes=" + first + "-" + "9".repeat(30), offset -> offset >= first,
            "bytes=-" + last, offset -> offset >= length - last);
    for (Map.Entry<String, LongPredicate> header : predicates.entrySet()) {
      long[] offsets = LongStream.range(0, length).filter(header.getValue()).toArray();
      if (offsets.length == 0) {
        assertThatThrownBy(() -> ContentRange.parseReadRange(header.getKey(), length))
            .isInstanceOf(S3Exception.class);
      } else {
        assertThat(ContentRange.parseReadRange(header.getKey(), length))
            .contains(new ContentRange(offsets[0], offsets.length));
      }
    }
  }

  @Property(tries = 1000, seed = "4")
  void pagesListEachKeyOrCommonPrefixOnce(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    NavigableSet<String> keys = new TreeSet<>(ObjectKeys::compareKeys);
    for (int count = random.nextInt(60); count > 0; count--) {
      keys.add(
          "p"
              + Integer.toString(random.nextInt(1000), 3)
                  .replace("2", Character.toString(Character.MAX_CODE_POINT)));
    }
    String delimiter = List.of("", "0", "1", "01").get(random.nextInt(4));
    KeyPage.Source<String> source =
        (startAfter, last, limit) -> {
          List<String> rest = List.copyOf(keys.tailSet(startAfter, false));
          int count = Math.min(rest.size(), 1 + random.nextInt(limit));
          return new KeyPage.Batch<>(rest.subList(0, count), count < rest.size());
        };
    int limit = 1 + random.nextInt(12);
    List<String> listed = new ArrayList<>();
    KeyPage<String> page = null;
    do {
      page =
          new KeyPage<>(
              source, key -> key, "p", delimiter, page == null ? "" : page.lastKey, limit);
      assertThat(page.getCount())
          .isBetween(page.truncated ? limit : Math.min(1, keys.size()), limit);
      Stream.concat(page.entries.stream(), page.commonPrefixes.stream())
          .sorted(ObjectKeys::compareKeys)
          .forEach(listed::add);
    } while (page.truncated);
    assertThat(listed)
        .isEqualTo(
            keys.stream()
                .map(
                    key ->
                        delimiter.isEmpty()
                            ? key
                            : key.replaceFirst("(?<=" + delimiter + ").*", ""))
                .distinct()
                .toList());
  }
}
