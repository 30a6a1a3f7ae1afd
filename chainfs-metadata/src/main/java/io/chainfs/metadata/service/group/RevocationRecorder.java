package io.chainfs.metadata.service.group;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.RecordRevocationsCommand;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.transport.Revocations;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the revocations of the leader's {@code crl.pem}, so that no other file undoes them. */
public final class RevocationRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationRecorder.class);
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int MAX_BATCH_SIZE = 200;

  private final ServingLoopContext context;
  private final Revocations revocations;
  private final Set<String> storedIds;

  public RevocationRecorder(
      ServingLoopContext context, Revocations revocations, Collection<String> storedIds) {
    this.context = context;
    this.revocations = revocations;
    this.storedIds = new HashSet<>(storedIds);
    revocations.addCertificateIds(storedIds);
  }

  /** Runs until the leadership ends. The process's revocations include the stored ones. */
  public void recordRevocations() {
    if (context.isClosed()) {
      return;
    }
    Set<String> knownIds = revocations.getCertificateIds();
    if (knownIds.size() == storedIds.size()
        || !FeatureLevel.of(context.getView().getSummary()).storesRevocations()) {
      context.getEventLoop().schedule(INTERVAL, this::recordRevocations);
      return;
    }
    if (storedIds.size() >= Revocations.MAX_SHARED_COUNT) {
      LOG.warn(
          "The metadata holds its limit of {} revoked certificates, so only crl.pem has the later ones",
          storedIds.size());
      return;
    }
    List<String> newIds =
        knownIds.stream()
            .filter(id -> !storedIds.contains(id))
            .limit(Math.min(MAX_BATCH_SIZE, Revocations.MAX_SHARED_COUNT - storedIds.size()))
            .toList();
    context
        .propose(
            Command.newBuilder()
                .setRecordRevocations(
                    RecordRevocationsCommand.newBuilder().addAllCertificateIds(newIds))
                .build(),
            RequestClass.BACKGROUND)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                storedIds.addAll(newIds);
              }
              context
                  .getEventLoop()
                  .schedule(error == null ? Duration.ZERO : INTERVAL, this::recordRevocations);
            });
  }
}
