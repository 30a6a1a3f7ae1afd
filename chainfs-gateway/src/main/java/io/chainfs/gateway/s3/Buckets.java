package io.chainfs.gateway.s3;

import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.protocol.message.ObjectName;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** The calls on buckets, which are the subdirectories of the root. */
record Buckets(S3Call call) {
  /** As in Amazon S3, a new bucket is private. */
  private static final int BUCKET_MODE = 0700;

  private static final int MAX_LISTED_COUNT = 10_000;
  private static final int MAX_DOCUMENT_CHARS = 2 << 20;

  /** S3's rule for a new name. A directory with another name is a bucket too. */
  private static final Pattern NAME =
      Pattern.compile(
          "(?!\\d+(\\.\\d+){3}$)(?!.*(\\.\\.|\\.-|-\\.))[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  CompletableFuture<?> listBuckets() throws IOException {
    S3Exchange exchange = call.exchange();
    int limit = Math.max(1, exchange.getLimit("max-buckets", MAX_LISTED_COUNT));
    String prefix = exchange.findParameter("prefix").orElse("");
    String lastName = Listings.decodeToken(exchange.findParameter("continuation-token").orElse(""));
    XmlWriter document = new XmlWriter("ListAllMyBucketsResult").addUser("Owner", call.user());
    document.addElement("Prefix", prefix.isEmpty() ? null : prefix).openElement("Buckets");
    int count = 0;
    DirectoryPage page;
    do {
      page = call.client().listDirectory(exchange.getRootPath(), lastName, 0, LengthMode.SEALED);
      for (FileStatus entry : page.entries()) {
        if (entry.directory() && entry.getName().startsWith(prefix)) {
          if (count++ == limit || document.getLength() > MAX_DOCUMENT_CHARS) {
            return exchange.sendDocument(
                document
                    .closeElement()
                    .addElement("ContinuationToken", Listings.encodeToken(lastName)));
          }
          document
              .openElement("Bucket")
              .addElement("Name", entry.getName())
              .addTime("CreationDate", entry.accessTime().toEpochMilli())
              .closeElement();
        }
        lastName = entry.getName();
      }
    } while (page.hasMore());
    return exchange.sendDocument(document);
  }

  CompletableFuture<?> sendEmptyConfiguration(String rootName) throws IOException {
    call.checkBucket(call.exchange().getName());
    return call.exchange().sendDocument(new XmlWriter(rootName));
  }

  CompletableFuture<?> checkBucket() throws IOException {
    call.checkBucket(call.exchange().getName());
    return call.exchange().sendStatus(HttpStatus.OK_200);
  }

  /** As in S3's first region, creating one's own bucket again succeeds, so a retry is safe. */
  CompletableFuture<?> createBucket(byte[] document) throws IOException {
    S3Exchange exchange = call.exchange();
    String bucket = exchange.getHead().getBucket();
    if (!NAME.matcher(bucket).matches()) {
      throw S3Error.INVALID_BUCKET_NAME.createException(
          "bucket='" + bucket + "' must have 3 to 63 lowercase letters, digits, dots and dashes");
    }
    if (document.length > 0) {
      XmlElement.parse(document, "CreateBucketConfiguration")
          .checkChildren(Set.of("LocationConstraint"));
    }
    String path = exchange.getName().getBucket();
    try {
      call.commitChange(
          () -> {
            call.client().createDirectory(path, BUCKET_MODE);
            return path;
          });
    } catch (PathExistsException e) {
      FileStatus status = call.client().getStatus(path, LengthMode.SEALED);
      if (!status.directory() || !status.owner().equals(call.user())) {
        throw S3Error.BUCKET_ALREADY_EXISTS.createException(path + " already exists");
      }
    }
    exchange.putHeader("Location", "/" + bucket);
    return exchange.sendStatus(HttpStatus.OK_200);
  }

  CompletableFuture<?> deleteBucket() throws IOException {
    ObjectName name = call.exchange().getName();
    call.checkBucket(name);
    Precondition isDirectory = new Precondition(name.getBucket()).withDirectory(true);
    return call.commitChange(
        () -> {
          call.client().withPreconditions(isDirectory).delete(name.getBucket());
          return call.exchange().sendStatus(HttpStatus.NO_CONTENT_204);
        });
  }
}
