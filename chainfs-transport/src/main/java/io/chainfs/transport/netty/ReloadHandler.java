package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReloadResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link AdminMethods#RELOAD}: reads a server's configuration and TLS files again. */
public record ReloadHandler(
    NettyTransport transport, EventLoop loop, Settings settings, List<Setting<?>> declaredSettings)
    implements RpcServer.Handler<Empty, ReloadResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadHandler.class);

  @Override
  public CompletableFuture<ReloadResponse> handle(PeerIdentity peer, Empty request) {
    return CompletableFuture.completedFuture(peer)
        .thenComposeAsync(this::reloadFiles, task -> new Thread(task, "chainfs-reload").start())
        .whenCompleteAsync((response, error) -> {}, loop);
  }

  private CompletableFuture<ReloadResponse> reloadFiles(PeerIdentity peer) {
    try {
      Settings current = settings.readSource();
      current.validate(declaredSettings);
      transport.reloadTlsFiles();
      ReloadResponse.Builder response = ReloadResponse.newBuilder();
      for (Setting<?> setting : declaredSettings) {
        if (current.get(setting).equals(settings.get(setting))) {
          continue;
        }
        if (settings.reloadValue(setting, current)) {
          response.addAppliedKeys(setting.key());
        } else {
          response.addRestartKeys(setting.key());
        }
      }
      transport
          .findTlsContext()
          .ifPresent(
              tls ->
                  response
                      .setCertificateExpiryMillis(tls.getExpiry().toEpochMilli())
                      .setRevokedCertificateCount(tls.getRevokedCount()));
      LOG.info(
          "Reloaded for user={}: appliedKeys={} restartKeys={}",
          peer.name(),
          response.getAppliedKeysList(),
          response.getRestartKeysList());
      return CompletableFuture.completedFuture(response.build());
    } catch (IOException | ConfigurationException e) {
      String reason = e instanceof IOException ? "cannot read " + e.getMessage() : e.getMessage();
      return CompletableFuture.failedFuture(
          new ChainFsException(ErrorCode.INVALID_ARGUMENT, "nothing was reloaded: " + reason, e));
    }
  }
}
