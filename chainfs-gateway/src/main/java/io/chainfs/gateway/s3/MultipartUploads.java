package io.chainfs.gateway.s3;

import io.chainfs.client.StagedFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListPartsRequest;
import io.chainfs.protocol.message.ListPartsResponse;
import io.chainfs.protocol.message.ObjectAttributes;
import java.io.IOException;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpURI;

/**
 * The calls of a multipart upload. All its state is in the metadata, so each may go to another
 * gateway. The checksum of an upload's attributes holds the algorithm and the type.
 */
record MultipartUploads(S3Call call) {
  /** Exceeds the distance from a block's end at which a writer allocates the next one. */
  private static final long BLOCK_MARGIN_BYTES = 8 << 20;

  private static final String TYPE_HEADER = "x-amz-checksum-type";

  /** The IDs of one key's uploads sort as their starts do. */
  static String formatId(long uploadId) {
    return String.format(Locale.ROOT, "%018d", uploadId);
  }

  /** One block per part keeps the log entry of a completion short. */
  static long chooseBlockSize(long partLength) {
    return partLength < 0 ? 0 : Math.min(Limits.MAX_BLOCK_BYTES, partLength + BLOCK_MARGIN_BYTES);
  }

  CompletableFuture<?> startUpload() throws IOException {
    S3Exchange exchange = call.exchange();
    ChangeObjectRequest.Builder change = call.createChange(Change.START_UPLOAD);
    ObjectWrites.checkNewKey(change.getName().getKey());
    change.getAttributesBuilder().addAllHeaders(StoredHeaders.selectHeaders(exchange.getHeaders()));
    Optional<String> algorithmName = exchange.findHeader("x-amz-checksum-algorithm");
    if (algorithmName.isPresent()) {
      ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseName(algorithmName.get());
      String type = selectType(algorithm);
      change
          .getAttributesBuilder()
          .getChecksumBuilder()
          .setName(algorithm.getHeaderName())
          .setValue(type);
      exchange.putHeader("x-amz-checksum-algorithm", algorithm.name());
      exchange.putHeader(TYPE_HEADER, type);
    }
    long uploadId = call.changeObject(change).getFileId();
    return exchange.sendDocument(
        startDocument("InitiateMultipartUploadResult").addElement("UploadId", formatId(uploadId)));
  }

  CompletableFuture<?> putPart() throws IOException {
    ChangeObjectRequest.Builder change = createPartChange();
    findAlgorithm().ifPresent(call.payload()::storeChecksum);
    ObjectWrites writes = new ObjectWrites(call);
    StagedFile file =
        writes.createStagedFile(change, chooseBlockSize(call.payload().getDeclaredLength()));
    return writes.publishBody(file, change, /* describesObject= */ true);
  }

  ChangeObjectRequest.Builder createPartChange() throws IOException {
    return call.createChange(Change.PUT_PART)
        .setUploadId(getUploadId())
        .setPartNumber(call.exchange().getPartNumber());
  }

  /** Also fails if the upload does not exist. */
  Optional<ChecksumAlgorithm> findAlgorithm() throws IOException {
    return ChecksumAlgorithm.findByHeader(
        call.commitChange(() -> readParts(0, 0)).getAttributes().getChecksum().getName());
  }

  CompletableFuture<?> listParts() throws IOException {
    S3Exchange exchange = call.exchange();
    long marker =
        S3Exchange.parseNumber(
            "part-number-marker", exchange.findParameter("part-number-marker").orElse("0"));
    int limit = exchange.getLimit("max-parts", Limits.MAX_PAGE_ENTRIES);
    ListPartsResponse page = readParts((int) Math.min(marker, ObjectKeys.MAX_PART_NUMBER), limit);
    long nextMarker =
        page.getPartsCount() == 0
            ? marker
            : Long.parseLong(page.getParts(page.getPartsCount() - 1).getPath());
    XmlWriter document =
        startDocument("ListPartsResult")
            .addElement("UploadId", formatId(getUploadId()))
            .addUser("Initiator", page.getUpload().getUser())
            .addUser("Owner", page.getUpload().getUser())
            .addElement("StorageClass", "STANDARD")
            .addElement("PartNumberMarker", marker)
            .addElement("NextPartNumberMarker", nextMarker)
            .addElement("MaxParts", limit)
            .addElement("IsTruncated", page.getHasMore() && limit > 0);
    ObjectAttributes.Header checksum = page.getAttributes().getChecksum();
    ChecksumAlgorithm.findByHeader(checksum.getName())
        .ifPresent(
            algorithm ->
                document
                    .addElement("ChecksumAlgorithm", algorithm)
                    .addElement("ChecksumType", checksum.getValue()));
    for (FileInfo part : page.getPartsList()) {
      document
          .openElement("Part")
          .addElement("PartNumber", Integer.parseInt(part.getPath()))
          .addTime("LastModified", part.getModificationTimeMillis())
          .addEtag(part)
          .addElement("Size", part.getSealedLength())
          .addChecksum(part.getObject().getChecksum())
          .closeElement();
    }
    return exchange.sendDocument(document);
  }

  CompletableFuture<?> completeUpload(byte[] document) throws IOException {
    ChangeObjectRequest.Builder change =
        call.createChange(Change.COMPLETE_UPLOAD).setUploadId(getUploadId());
    PartList parts = new PartList(document);
    ObjectAttributes attributes;
    try {
      ObjectAttributes.Header uploadChecksum = call.commitChange(() -> readAllParts(parts));
      parts.fillChange(change);
      addChecksum(parts, uploadChecksum, change.getAttributesBuilder());
      call.changeObject(change);
      attributes = change.getAttributes();
    } catch (ChainFsException e) {
      // An earlier attempt, whose response was lost, may have completed the upload.
      attributes =
          e.getCode() == ErrorCode.UPLOAD_NOT_FOUND || e.getCode() == ErrorCode.PRECONDITION_FAILED
              ? call.findObject(change.getName()).orElse(FileInfo.getDefaultInstance()).getObject()
              : ObjectAttributes.getDefaultInstance();
      if (attributes.getUploadId() != change.getUploadId()
          || !attributes.getEtag().equals(parts.getEtag())) {
        throw e;
      }
    }
    return call.exchange()
        .sendDocument(
            startDocument("CompleteMultipartUploadResult")
                .addElement(
                    "Location",
                    HttpURI.build(call.exchange().getRequest().getHttpURI()).query(null).asString())
                .addElement("ETag", '"' + attributes.getEtag() + '"')
                .addChecksum(attributes.getChecksum())
                .addElement(
                    "ChecksumType",
                    attributes.hasChecksum() ? StoredHeaders.getChecksumType(attributes) : null));
  }

  CompletableFuture<?> abortUpload() throws IOException {
    call.changeObject(call.createChange(Change.ABORT_UPLOAD).setUploadId(getUploadId()));
    return call.exchange().sendStatus(HttpStatus.NO_CONTENT_204);
  }

  /** Returns the checksum of the upload's attributes. */
  private ObjectAttributes.Header readAllParts(PartList parts) throws IOException {
    int lastNumber = 0;
    while (true) {
      // The size of the request's document thus bounds that of a page.
      NavigableSet<Integer> numbers = parts.listNumbersAfter(lastNumber);
      ListPartsResponse page =
          readParts(numbers.first() - 1, Math.min(numbers.size(), Limits.MAX_PAGE_ENTRIES));
      for (FileInfo part : page.getPartsList()) {
        parts.addStoredPart(part);
        lastNumber = Integer.parseInt(part.getPath());
      }
      if (!page.getHasMore() || lastNumber >= numbers.last()) {
        return page.getAttributes().getChecksum();
      }
    }
  }

  /** Verifies the size and the checksums of the object that the completion has sent. */
  private void addChecksum(
      PartList parts, ObjectAttributes.Header upload, ObjectAttributes.Builder attributes)
      throws S3Exception {
    S3Exchange exchange = call.exchange();
    Optional<String> size = exchange.findHeader("x-amz-mp-object-size");
    if (size.isPresent() && RequestHead.parseNumber(size.get()) != parts.getLength()) {
      throw S3Error.INVALID_REQUEST.createException(
          "x-amz-mp-object-size=%s differs from length=%d"
              .formatted(size.get(), parts.getLength()));
    }
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.values()) {
      Optional<String> expected = exchange.findHeader(algorithm.getHeaderName());
      boolean declared = upload.getName().equals(algorithm.getHeaderName());
      if (!declared && expected.isEmpty()) {
        continue;
      }
      String type = declared ? upload.getValue() : selectType(algorithm);
      attributes.setChecksum(parts.computeChecksum(algorithm, type));
      String actual = attributes.getChecksum().getValue();
      // A composite checksum may come without its part count.
      if ((expected.isPresent()
              && !actual.equals(expected.get())
              && !actual.startsWith(expected.get() + "-"))
          || !exchange.findHeader(TYPE_HEADER).orElse(type).equals(type)) {
        throw S3Error.BAD_DIGEST.createException(
            "the object's %s %s checksum is %s".formatted(type, algorithm, actual));
      }
    }
  }

  private String selectType(ChecksumAlgorithm algorithm) throws S3Exception {
    String type =
        call.exchange()
            .findHeader(TYPE_HEADER)
            .orElse(
                algorithm == ChecksumAlgorithm.CRC64NVME
                    ? PartList.FULL_OBJECT
                    : PartList.COMPOSITE);
    if (!type.equals(PartList.COMPOSITE)
        && !(type.equals(PartList.FULL_OBJECT) && algorithm.isCrc())) {
      throw S3Error.INVALID_REQUEST.createException(
          "%s=%s cannot be used with %s".formatted(TYPE_HEADER, type, algorithm));
    }
    return type;
  }

  private ListPartsResponse readParts(int startAfter, int limit) throws IOException {
    ListPartsRequest request =
        ListPartsRequest.newBuilder()
            .setName(call.exchange().getName())
            .setUploadId(getUploadId())
            .setStartAfter(startAfter)
            .setLimit(limit)
            .build();
    return call.client().getAdmin().callLeader(ObjectMethods.LIST_PARTS, request);
  }

  private long getUploadId() throws S3Exception {
    long uploadId =
        RequestHead.parseNumber(call.exchange().findParameter("uploadId").orElseThrow());
    if (uploadId <= 0) {
      throw S3Error.NO_SUCH_UPLOAD.createException("uploadId is not the ID of an upload");
    }
    return uploadId;
  }

  private XmlWriter startDocument(String rootName) {
    RequestHead head = call.exchange().getHead();
    return new XmlWriter(rootName)
        .addElement("Bucket", head.getBucket())
        .addElement("Key", head.getKey());
  }
}
