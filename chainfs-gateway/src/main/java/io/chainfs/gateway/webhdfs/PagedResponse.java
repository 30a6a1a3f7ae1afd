package io.chainfs.gateway.webhdfs;

import static io.chainfs.gateway.support.GatewayLimits.BUFFER_BYTES;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.ResponseBody;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * A JSON response of any length. While the socket is full it holds no thread, and only one encoded
 * page, which it charges to a budget.
 */
final class PagedResponse {
  /** May block. */
  interface Page {
    /** Returns the next page, if any. The last one may leave its arrays and objects open. */
    @Nullable Page writePage(JsonGenerator json) throws IOException;
  }

  /**
   * What all paged responses share.
   *
   * @param budget has a permit for each byte that a page may have beyond one buffer
   */
  record Pool(Executor executor, Semaphore budget) {
    CompletableFuture<Void> sendPages(Exchange exchange, Page firstPage) throws IOException {
      PagedResponse response = new PagedResponse(this, exchange);
      response.sendPage(firstPage);
      return response.result.whenComplete((unused, error) -> budget.release(response.chargedBytes));
    }
  }

  private final Pool pool;
  private final Exchange exchange;
  private final ByteArrayBuilder encodedPage = new ByteArrayBuilder();
  private final JsonGenerator json;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** Lasts until the end, so that a next page of the same size is never refused. */
  private int chargedBytes;

  private PagedResponse(Pool pool, Exchange exchange) throws IOException {
    this.pool = pool;
    this.exchange = exchange;
    json = exchange.createJsonGenerator(encodedPage);
  }

  private void sendPage(Page page) {
    try {
      Page nextPage =
          exchange
              .getSocket()
              .callReadOnly(() -> Optional.ofNullable(page.writePage(json)))
              .orElse(null);
      if (nextPage == null) {
        json.close();
        sendEncodedPage(/* lastPage= */ true, () -> result.complete(null));
      } else {
        json.flush();
        sendEncodedPage(
            /* lastPage= */ false, () -> pool.executor().execute(() -> sendPage(nextPage)));
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
    }
  }

  private void sendEncodedPage(boolean lastPage, Runnable nextAction) throws ChainFsException {
    chargeBudget(encodedPage.size());
    byte[] bytes = encodedPage.toByteArray();
    encodedPage.reset();
    ResponseBody.sendBytes(
        exchange.getResponse(),
        bytes,
        lastPage,
        Callback.from(nextAction, result::completeExceptionally));
  }

  private void chargeBudget(int pageBytes) throws ChainFsException {
    int missingBytes = Math.max(0, pageBytes - BUFFER_BYTES - chargedBytes);
    if (!pool.budget().tryAcquire(missingBytes)) {
      throw new ChainFsException(
          ErrorCode.OVERLOADED,
          "listings that wait for their clients leave no memory for pageBytes=" + pageBytes);
    }
    chargedBytes += missingBytes;
  }
}
