package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ListUploadsRequest;
import io.chainfs.protocol.message.ListUploadsResponse;
import io.chainfs.protocol.message.UploadInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The listings of a bucket's objects and uploads. */
final class Listings {
  private final S3Call call;
  private final S3Exchange exchange;
  private final String prefix;
  private final String delimiter;
  private final boolean urlEncoded;

  Listings(S3Call call) throws S3Exception {
    this.call = call;
    exchange = call.exchange();
    prefix = exchange.findParameter("prefix").orElse("");
    delimiter = exchange.findParameter("delimiter").orElse("");
    urlEncoded = exchange.findParameter("encoding-type").isPresent();
    if (!exchange.findParameter("encoding-type").orElse("url").equals("url")) {
      throw S3Error.INVALID_ARGUMENT.createException("encoding-type must be url");
    }
  }

  static String encodeToken(String key) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getBytes(UTF_8));
  }

  static String decodeToken(String token) throws S3Exception {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(Base64.getUrlDecoder().decode(token)))
          .toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The continuation token provided is incorrect");
    }
  }

  CompletableFuture<?> listObjects() throws IOException {
    String marker = exchange.findParameter("marker").orElse("");
    KeyPage<FileInfo> page = readObjects(marker);
    XmlWriter document =
        startObjectPage("ListBucketResult", page)
            .addElement("Marker", encodeKey(marker))
            .addElement("NextMarker", page.truncated ? encodeKey(page.lastKey) : null);
    page.entries.forEach(
        file -> addObject(document.openElement("Contents"), file, /* withOwner= */ true));
    return sendPage(document, page);
  }

  CompletableFuture<?> listObjectsV2() throws IOException {
    if (!exchange.findParameter("list-type").orElseThrow().equals("2")) {
      throw S3Error.INVALID_ARGUMENT.createException("list-type must be 2");
    }
    Optional<String> startAfter = exchange.findParameter("start-after");
    String token = exchange.findParameter("continuation-token").orElse(null);
    KeyPage<FileInfo> page =
        readObjects(token == null || token.isEmpty() ? startAfter.orElse("") : decodeToken(token));
    XmlWriter document =
        startObjectPage("ListBucketResult", page)
            .addElement("KeyCount", page.getCount())
            .addElement("StartAfter", startAfter.map(this::encodeKey).orElse(null))
            .addElement("ContinuationToken", token)
            .addElement("NextContinuationToken", page.truncated ? encodeToken(page.lastKey) : null);
    boolean withOwner = Boolean.parseBoolean(exchange.findParameter("fetch-owner").orElse(""));
    page.entries.forEach(file -> addObject(document.openElement("Contents"), file, withOwner));
    return sendPage(document, page);
  }

  /** Lists each object as the one version of a bucket without versioning. */
  CompletableFuture<?> listVersions() throws IOException {
    String marker = exchange.findParameter("key-marker").orElse("");
    KeyPage<FileInfo> page = readObjects(marker);
    XmlWriter document =
        startObjectPage("ListVersionsResult", page)
            .addElement("KeyMarker", encodeKey(marker))
            .addElement("VersionIdMarker", "");
    if (page.truncated) {
      document
          .addElement("NextKeyMarker", encodeKey(page.lastKey))
          .addElement("NextVersionIdMarker", "null");
    }
    for (FileInfo file : page.entries) {
      document.openElement("Version").addElement("VersionId", "null").addElement("IsLatest", true);
      addObject(document, file, /* withOwner= */ true);
    }
    return sendPage(document, page);
  }

  CompletableFuture<?> listUploads() throws IOException {
    String keyMarker = exchange.findParameter("key-marker").orElse("");
    String idMarker = exchange.findParameter("upload-id-marker").orElse("");
    long firstId =
        idMarker.isEmpty() ? Long.MAX_VALUE : S3Exchange.parseNumber("upload-id-marker", idMarker);
    int limit = exchange.getLimit("max-uploads", Limits.MAX_PAGE_ENTRIES);
    ListUploadsRequest.Builder request =
        ListUploadsRequest.newBuilder().setBucket(exchange.getName().getBucket()).setPrefix(prefix);
    KeyPage.Source<UploadInfo> source =
        (startAfter, last, batchSize) -> {
          long lastId =
              last != null
                  ? last.getUploadId()
                  : startAfter.equals(keyMarker) ? firstId : Long.MAX_VALUE;
          request.setStartAfterKey(startAfter).setStartAfterUploadId(lastId).setLimit(batchSize);
          ListUploadsResponse batch =
              call.client().getAdmin().callLeader(ObjectMethods.LIST_UPLOADS, request.build());
          return new KeyPage.Batch<>(batch.getUploadsList(), batch.getHasMore());
        };
    KeyPage<UploadInfo> page =
        new KeyPage<>(source, UploadInfo::getKey, prefix, delimiter, keyMarker, limit);
    XmlWriter document =
        new XmlWriter("ListMultipartUploadsResult")
            .addElement("Bucket", exchange.getHead().getBucket())
            .addElement("KeyMarker", encodeKey(keyMarker))
            .addElement("UploadIdMarker", idMarker)
            .addElement("MaxUploads", limit);
    if (page.truncated) {
      UploadInfo last =
          page.entries.isEmpty()
              ? UploadInfo.getDefaultInstance()
              : page.entries.get(page.entries.size() - 1);
      document
          .addElement("NextKeyMarker", encodeKey(page.lastKey))
          .addElement(
              "NextUploadIdMarker",
              last.getKey().equals(page.lastKey)
                  ? MultipartUploads.formatId(last.getUploadId())
                  : "");
    }
    for (UploadInfo upload : page.entries) {
      document
          .openElement("Upload")
          .addElement("Key", encodeKey(upload.getKey()))
          .addElement("UploadId", MultipartUploads.formatId(upload.getUploadId()))
          .addUser("Initiator", upload.getUser())
          .addUser("Owner", upload.getUser())
          .addElement("StorageClass", "STANDARD")
          .addTime("Initiated", upload.getStartTimeMillis())
          .closeElement();
    }
    return sendPage(addSelection(document, page), page);
  }

  private KeyPage<FileInfo> readObjects(String firstStartAfter) throws IOException {
    ListObjectsRequest.Builder request =
        ListObjectsRequest.newBuilder()
            .setBucket(exchange.getName().getBucket())
            .setPrefix(prefix)
            .setRecursive(!delimiter.equals("/"));
    KeyPage.Source<FileInfo> source =
        (startAfter, last, batchSize) -> {
          ListDirectoryResponse batch =
              call.client()
                  .getObjects()
                  .listObjects(request.setStartAfter(startAfter).setLimit(batchSize).build());
          return new KeyPage.Batch<>(batch.getEntriesList(), batch.getHasMore());
        };
    return new KeyPage<>(
        source,
        FileInfo::getPath,
        prefix,
        delimiter,
        firstStartAfter,
        exchange.getLimit("max-keys", Limits.MAX_PAGE_ENTRIES));
  }

  private XmlWriter startObjectPage(String rootName, KeyPage<FileInfo> page) throws S3Exception {
    return addSelection(
        new XmlWriter(rootName)
            .addElement("Name", exchange.getHead().getBucket())
            .addElement("MaxKeys", exchange.getLimit("max-keys", Limits.MAX_PAGE_ENTRIES)),
        page);
  }

  private XmlWriter addSelection(XmlWriter document, KeyPage<?> page) {
    return document
        .addElement("Prefix", encodeKey(prefix))
        .addElement("Delimiter", delimiter.isEmpty() ? null : encodeKey(delimiter))
        .addElement("EncodingType", urlEncoded ? "url" : null)
        .addElement("IsTruncated", page.truncated);
  }

  /** Fills and closes the open element. */
  private void addObject(XmlWriter document, FileInfo file, boolean withOwner) {
    document
        .addElement("Key", encodeKey(file.getPath()))
        .addTime("LastModified", ObjectTimes.getLastModifiedMillis(file) / 1000 * 1000)
        .addEtag(file)
        .addElement("Size", file.getSealedLength())
        .addElement("StorageClass", "STANDARD");
    if (withOwner) {
      document.addUser("Owner", file.getOwner());
    }
    document.closeElement();
  }

  private CompletableFuture<?> sendPage(XmlWriter document, KeyPage<?> page) throws S3Exception {
    page.commonPrefixes.forEach(
        key ->
            document
                .openElement("CommonPrefixes")
                .addElement("Prefix", encodeKey(key))
                .closeElement());
    return exchange.sendDocument(document);
  }

  private String encodeKey(String key) {
    return urlEncoded ? RequestHead.encodeText(key, /* keepSlashes= */ true) : key;
  }
}
