package io.chainfs.http;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Renders the responses of one path. */
interface Route {
  CompletableFuture<Page> renderPage(Map<String, List<String>> queryParameters);
}
