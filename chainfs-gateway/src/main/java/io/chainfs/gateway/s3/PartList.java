package io.chainfs.gateway.s3;

import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The parts that a completion names, and the attributes of the object that they form. */
final class PartList {
  static final String COMPOSITE = "COMPOSITE";
  static final String FULL_OBJECT = "FULL_OBJECT";

  private static final long MIN_PART_BYTES = 5 << 20;
  private static final int MAX_RUN_COUNT = 256;
  private static final Set<String> PART_FIELDS =
      Stream.concat(
              Stream.of("PartNumber", "ETag"),
              Stream.of(ChecksumAlgorithm.values()).map(ChecksumAlgorithm::getElementName))
          .collect(Collectors.toUnmodifiableSet());

  private record Part(int number, long fileId, long length, ObjectAttributes.Header checksum) {}

  private final NavigableMap<Integer, XmlElement> requestedParts = new TreeMap<>();
  private final List<Part> parts = new ArrayList<>();
  private final String etag;

  PartList(byte[] document) throws S3Exception {
    XmlElement root = XmlElement.parse(document, "CompleteMultipartUpload");
    root.checkChildren(Set.of("Part"));
    if (root.children().isEmpty()) {
      throw S3Error.MALFORMED_XML.createException("CompleteMultipartUpload has no Part");
    }
    MessageDigest digest = ChecksumAlgorithm.MD5.createDigest();
    long previousNumber = 0;
    for (XmlElement part : root.children()) {
      part.checkChildren(PART_FIELDS);
      long number = RequestHead.parseNumber(part.requireText("PartNumber").trim());
      String partEtag = Conditions.unquoteEtag(part.requireText("ETag"));
      if (number < 1 || number > ObjectKeys.MAX_PART_NUMBER || !partEtag.matches("[0-9a-f]{32}")) {
        throw createPartError(number);
      }
      if (number <= previousNumber) {
        throw S3Error.INVALID_PART_ORDER.createException(
            "partNumber=%d follows %d".formatted(number, previousNumber));
      }
      previousNumber = number;
      requestedParts.put((int) number, part);
      digest.update(HexFormat.of().parseHex(partEtag));
    }
    etag = HexFormat.of().formatHex(digest.digest()) + "-" + requestedParts.size();
  }

  String getEtag() {
    return etag;
  }

  NavigableSet<Integer> listNumbersAfter(int number) {
    return requestedParts.navigableKeySet().tailSet(number, /* inclusive= */ false);
  }

  /** Takes the upload's parts in ascending order. */
  void addStoredPart(FileInfo stored) throws S3Exception {
    int number = Integer.parseInt(stored.getPath());
    XmlElement requested = requestedParts.get(number);
    if (requested == null) {
      return;
    }
    ObjectAttributes.Header checksum = stored.getObject().getChecksum();
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.values()) {
      String value = requested.findText(algorithm.getElementName()).orElse("").trim();
      if (!value.isEmpty()
          && !(checksum.getName().equals(algorithm.getHeaderName())
              && checksum.getValue().equals(value))) {
        throw createPartError(number);
      }
    }
    if (!Conditions.unquoteEtag(requested.requireText("ETag"))
        .equals(stored.getObject().getEtag())) {
      throw createPartError(number);
    }
    parts.add(new Part(number, stored.getFileId(), stored.getSealedLength(), checksum));
  }

  /** Adds the parts, the ETag and the part lengths. */
  void fillChange(ChangeObjectRequest.Builder change) throws S3Exception {
    List<ObjectAttributes.PartRun.Builder> runs = new ArrayList<>();
    int index = 0;
    for (int number : requestedParts.keySet()) {
      if (index == parts.size() || parts.get(index).number() != number) {
        throw createPartError(number);
      }
      Part part = parts.get(index++);
      if (part.length() < MIN_PART_BYTES && index < requestedParts.size()) {
        throw S3Error.ENTITY_TOO_SMALL.createException(
            "partNumber=%d has length=%d, but only the last part may be below %d"
                .formatted(number, part.length(), MIN_PART_BYTES));
      }
      change.addPartsBuilder().setPartNumber(number).setFileId(part.fileId());
      if (runs.isEmpty() || runs.get(runs.size() - 1).getPartLength() != part.length()) {
        runs.add(ObjectAttributes.PartRun.newBuilder().setPartLength(part.length()));
      }
      ObjectAttributes.PartRun.Builder run = runs.get(runs.size() - 1);
      run.setPartCount(run.getPartCount() + 1);
    }
    change.getAttributesBuilder().setEtag(etag);
    if (runs.size() <= MAX_RUN_COUNT) {
      runs.forEach(change.getAttributesBuilder()::addPartRuns);
    }
  }

  long getLength() {
    return parts.stream().mapToLong(Part::length).sum();
  }

  /** Derives the object's checksum from those of its parts. */
  ObjectAttributes.Header computeChecksum(ChecksumAlgorithm algorithm, String type)
      throws S3Exception {
    MessageDigest composite = algorithm.createDigest();
    byte[] crc = algorithm.createDigest().digest();
    for (Part part : parts) {
      if (!part.checksum().getName().equals(algorithm.getHeaderName())) {
        throw S3Error.INVALID_REQUEST.createException(
            "partNumber=%d was uploaded without a %s checksum".formatted(part.number(), algorithm));
      }
      byte[] value = Base64.getDecoder().decode(part.checksum().getValue());
      composite.update(value);
      crc = type.equals(FULL_OBJECT) ? algorithm.combineCrcs(crc, value, part.length()) : crc;
    }
    Base64.Encoder encoder = Base64.getEncoder();
    return ObjectAttributes.Header.newBuilder()
        .setName(algorithm.getHeaderName())
        .setValue(
            type.equals(FULL_OBJECT)
                ? encoder.encodeToString(crc)
                : encoder.encodeToString(composite.digest()) + "-" + parts.size())
        .build();
  }

  private static S3Exception createPartError(long number) {
    return S3Error.INVALID_PART.createException(
        "partNumber=%d is absent, or has another ETag or checksum".formatted(number));
  }
}
