package io.chainfs.gateway.stream;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.WatchEvent;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.MonitoredEndPoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends the events of a tree. Each message has the cursor from which any gateway continues. */
public final class WatchSocket extends StreamSocket {
  /** An idle watch gets a newer cursor this often, so that its stored one does not expire. */
  private static final Duration CURSOR_INTERVAL = Duration.ofSeconds(5);

  private final MonitoredEndPoint socket;
  private final String path;
  private final Optional<String> cursor;

  WatchSocket(StreamRequest request, Exchange exchange) {
    super(request, Admission.Kind.FOLLOWER);
    exchange.checkNotEmpty("cursor");
    socket = exchange.getSocket();
    path = exchange.getPath();
    cursor = exchange.findParameter("cursor");
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    try (ChainFsWatch watch =
        socket.callReadOnly(
            () -> cursor.isEmpty() ? client.watch(path) : client.watch(path, cursor.get()))) {
      disconnection.thenRun(watch::close);
      getSession().demand();
      List<WatchEvent> events = List.of();
      while (!disconnection.isDone()) {
        if (events.isEmpty()) {
          sendText(createMessage(watch.getCursor()).toString());
        }
        events.forEach(event -> sendText(formatEvent(event)));
        events = watch.poll(CURSOR_INTERVAL);
      }
      return disconnection;
    }
  }

  private static ObjectNode createMessage(String cursor) {
    return JsonNodeFactory.instance.objectNode().put("cursor", cursor);
  }

  private static String formatEvent(WatchEvent event) {
    ObjectNode message =
        createMessage(event.cursor())
            .put("type", event.type().name().toLowerCase(Locale.ROOT))
            .put("path", event.path())
            .put("file_id", event.fileId())
            .put("directory", event.directory())
            .put("moved", event.moved())
            .put("length", event.length())
            .put("time", event.time().toString());
    if (event.destination() != null) {
      message.put("destination", event.destination());
    }
    return message.toString();
  }
}
