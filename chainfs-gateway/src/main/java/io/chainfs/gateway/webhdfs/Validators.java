package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a version of a file's content, and evaluates the conditional headers of RFC 9110. A
 * date has whole seconds and can be set by clients, so it never proves that a copy is current.
 *
 * @param modificationTime null for an open file, because a flush does not advance it
 */
record Validators(String entityTag, @Nullable Instant modificationTime) {
  /**
   * Every writer starts a new block, and block IDs are never reused, even after a restore. The last
   * block therefore distinguishes two contents of one length, whatever has removed the first. A
   * concat adds an older block, which a restore lets it do twice, so the truncation count is
   * included.
   */
  static Validators read(ChainFsInputStream input) throws IOException {
    long length = input.getLength();
    long lastBlockId = length == 0 ? 0 : input.getBlockLocations(length - 1, 1, 1).get(0).blockId();
    return new Validators(
        "\"%x-%x-%x-%x\""
            .formatted(input.getFileId(), input.getTruncationCount(), lastBlockId, length),
        input.isWriterUnfinished() ? null : input.getModificationTime());
  }

  void addHeaders(HttpFields.Mutable response) {
    // Without no-cache, Last-Modified would let a cache guess for how long its copy is current.
    response.put(HttpHeader.ETAG, entityTag).put(HttpHeader.CACHE_CONTROL, "no-cache");
    if (modificationTime != null) {
      response.putDate(HttpHeader.LAST_MODIFIED, modificationTime.toEpochMilli());
    }
  }

  boolean satisfiesPreconditions(HttpFields request) {
    if (request.contains(HttpHeader.IF_MATCH)) {
      return isListed(listTags(request, HttpHeader.IF_MATCH));
    }
    String date = request.get(HttpHeader.IF_UNMODIFIED_SINCE);
    return date == null
        || (modificationTime != null
            && modificationTime.getEpochSecond() * 1000 <= HttpDateTime.parseToEpoch(date));
  }

  boolean isCached(HttpFields request) {
    List<String> tags = listTags(request, HttpHeader.IF_NONE_MATCH);
    return isListed(tags) || tags.contains("W/" + entityTag);
  }

  boolean allowsRange(HttpFields request) {
    return !request.contains(HttpHeader.IF_RANGE)
        || entityTag.equals(request.get(HttpHeader.IF_RANGE));
  }

  /** Jetty's list parser refuses a weak tag. This gateway's tags contain no comma. */
  private static List<String> listTags(HttpFields request, HttpHeader header) {
    return List.of(String.join(",", request.getValuesList(header)).split("\\s*,\\s*", -1));
  }

  private boolean isListed(List<String> tags) {
    return tags.contains("*") || tags.contains(entityTag);
  }
}
