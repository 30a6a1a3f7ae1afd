package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Exchange;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The parameters of {@code op=APPEND}, which select a new writer, a takeover or a resume. */
record AppendTarget(String path, @Nullable UUID writerId, @Nullable Long offset, boolean recover) {
  static AppendTarget parseRequest(Exchange exchange) {
    return new AppendTarget(
        exchange.getPath(),
        exchange
            .findMatchingParameter(
                "writer", "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}", "a random UUID")
            .map(UUID::fromString)
            .orElse(null),
        exchange.findLong("offset").orElse(null),
        exchange.getFlag("recover", false));
  }

  ChainFsOutputStream openOutput(ChainFsClient client) throws IOException {
    if (offset != null && writerId != null) {
      return client.resume(path, writerId, offset);
    }
    try {
      if (offset != null && recover) {
        // The resume of 0.2.0, which has no writer ID.
        return client.resume(path, null, offset);
      }
      if (offset != null) {
        // An open file is refused below, whatever its length.
        var status = client.getStatus(path, LengthMode.SEALED);
        Exchange.checkOffset(path, offset, status.open() ? offset : status.length());
      } else if (recover) {
        client.recoverLease(path);
      }
    } catch (PathNotFoundException e) {
      if (offset != null && offset > 0) {
        throw e;
      }
    }
    return client.openResumable(path, writerId);
  }
}
