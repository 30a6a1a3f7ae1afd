package io.chainfs.gateway.s3;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpStatus;

/**
 * DeleteObject and DeleteObjects. An absent or invalid key counts as deleted, unless an ETag is
 * expected.
 */
record Deletions(S3Call call) {
  /** Keeps one request from filling the metadata's queue. */
  private static final int BATCH_SIZE = 64;

  CompletableFuture<?> deleteObject() throws IOException {
    ChangeObjectRequest.Builder change = call.createChange(Change.DELETE_OBJECT);
    if (ObjectKeys.isValid(change.getName().getKey())) {
      call.changeObject(change);
    } else if (change.hasExpectedEtag()) {
      throw S3Call.createAbsenceError(change.getName());
    } else {
      call.checkBucket(change.getName());
    }
    return call.exchange().sendStatus(HttpStatus.NO_CONTENT_204);
  }

  CompletableFuture<?> deleteObjects(byte[] document) throws IOException {
    XmlElement root = XmlElement.parse(document, "Delete");
    List<ChangeObjectRequest> changes = parseChanges(root);
    boolean quiet = Boolean.parseBoolean(root.findText("Quiet").orElse("").trim());
    call.checkBucket(call.exchange().getName());
    // A directory is deleted after its children, so that it is empty by then.
    List<ChangeObjectRequest> ordered =
        changes.stream()
            .filter(change -> ObjectKeys.isValid(change.getName().getKey()))
            .sorted(
                Comparator.comparing((ChangeObjectRequest change) -> change.getName().getKey())
                    .reversed())
            .toList();
    Map<ChangeObjectRequest, ChainFsException> errors = new HashMap<>();
    for (ChangeObjectRequest change : changes) {
      if (change.hasExpectedEtag() && !ObjectKeys.isValid(change.getName().getKey())) {
        errors.put(change, S3Call.createAbsenceError(change.getName()));
      }
    }
    for (int start = 0; start < ordered.size(); ) {
      List<ChangeObjectRequest> batch = selectBatch(ordered, start);
      List<Optional<ChainFsException>> outcomes =
          call.commitChange(() -> call.client().getObjects().changeObjects(batch));
      for (int index = 0; index < batch.size(); index++) {
        ChangeObjectRequest change = batch.get(index);
        outcomes.get(index).ifPresent(error -> errors.put(change, error));
      }
      start += batch.size();
    }
    XmlWriter result = new XmlWriter("DeleteResult");
    for (ChangeObjectRequest change : changes) {
      ChainFsException error = errors.get(change);
      if (error != null) {
        result
            .openElement("Error")
            .addElement("Key", change.getName().getKey())
            .addElement("Code", S3Exception.convertException(error).getError().code)
            .addElement("Message", error.getMessage())
            .closeElement();
      } else if (!quiet) {
        result.openElement("Deleted").addElement("Key", change.getName().getKey()).closeElement();
      }
    }
    return call.exchange().sendDocument(result);
  }

  /** A batch runs concurrently, so it ends before a directory that contains one of its keys. */
  private static List<ChangeObjectRequest> selectBatch(
      List<ChangeObjectRequest> ordered, int start) {
    int end = start + 1;
    while (end < Math.min(ordered.size(), start + BATCH_SIZE)) {
      String key = ordered.get(end).getName().getKey();
      if (ObjectKeys.isDirectory(key) && ordered.get(end - 1).getName().getKey().startsWith(key)) {
        break;
      }
      end++;
    }
    return ordered.subList(start, end);
  }

  private List<ChangeObjectRequest> parseChanges(XmlElement root) throws IOException {
    root.checkChildren(Set.of("Object", "Quiet"));
    List<ChangeObjectRequest> changes = new ArrayList<>();
    for (XmlElement object : root.children()) {
      if (object.name().equals("Object")) {
        object.checkChildren(Set.of("Key", "VersionId", "ETag"));
        Operation.checkVersionId(object.findText("VersionId").orElse("null"));
        ChangeObjectRequest.Builder change = call.createChange(Change.DELETE_OBJECT);
        change.getNameBuilder().setKey(object.requireText("Key"));
        object.findText("ETag").map(Conditions::unquoteEtag).ifPresent(change::setExpectedEtag);
        changes.add(change.build());
      }
    }
    if (changes.isEmpty() || changes.size() > Limits.MAX_PAGE_ENTRIES) {
      throw S3Error.MALFORMED_XML.createException(
          "objectCount=%d must be from 1 to %d".formatted(changes.size(), Limits.MAX_PAGE_ENTRIES));
    }
    return changes;
  }
}
