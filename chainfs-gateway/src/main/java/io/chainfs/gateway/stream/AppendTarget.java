package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.gateway.support.Exchange;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The parameters of {@code op=APPEND}, which select a new writer, a takeover or a resume. */
record AppendTarget(
    String path,
    @Nullable UUID writerId,
    @Nullable Long offset,
    @Nullable Long fileId,
    boolean recover,
    boolean sendsFileId) {
  static AppendTarget parseRequest(Exchange exchange) {
    return new AppendTarget(
        exchange.getPath(),
        exchange
            .findMatchingParameter(
                "writer", "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}", "a random UUID")
            .map(UUID::fromString)
            .orElse(null),
        exchange.findLong("offset").orElse(null),
        exchange.findLong("fileid").orElse(null),
        exchange.getFlag("recover", false),
        exchange.getFlag("events", false));
  }

  boolean isTakeover() {
    return recover && offset == null;
  }

  /** Opens the file unless this is a takeover. */
  ChainFsOutputStream openOutput(ChainFsClient client) throws IOException {
    if (offset != null) {
      if (writerId == null) {
        throw new IllegalArgumentException(
            "offset needs writer=UUID, on the first connection too, to prove that no other writer came between");
      }
      return resumeFile(client, writerId, offset);
    }
    return client.openResumable(path, writerId);
  }

  /** Searches by ID only after a refusal, because that needs read access. */
  private ChainFsOutputStream resumeFile(ChainFsClient client, UUID id, long resumeOffset)
      throws IOException {
    String currentPath = path;
    while (true) {
      try {
        return client.resume(currentPath, id, resumeOffset);
      } catch (LeaseLostException | PathNotFoundException refusal) {
        if (fileId == null) {
          throw refusal;
        }
        try (ChainFsInputStream input = client.open(new FileHandle(fileId, path))) {
          if (input.getPath().equals(currentPath)) {
            throw refusal;
          }
          currentPath = input.getPath();
        } catch (PathNotFoundException | PermissionDeniedException e) {
          throw refusal;
        }
      }
    }
  }
}
