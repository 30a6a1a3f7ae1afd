package io.chainfs.metadata.service.namespace;

import static io.chainfs.metadata.service.namespace.NamespaceHandlers.createCommand;
import static io.chainfs.metadata.service.namespace.NamespaceHandlers.runQuery;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.query.ObjectReader;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.transport.PeerIdentity;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Turns the calls of the S3 endpoint into commands and queries, for one leadership. */
record ObjectHandlers(
    LeaderContext context,
    ObjectReader reader,
    QueryBatcher queryBatcher,
    SubtreeGuard subtreeGuard,
    BiFunction<Caller, ListDirectoryResponse, ListDirectoryResponse> openBlockLocator) {

  void registerHandlers() {
    context.register(
        ObjectMethods.GET_OBJECT_STATUS,
        (peer, name) -> queryBatcher.submitQuery(() -> runQuery(reader::getStatus, peer, name)));
    registerQuery(
        ObjectMethods.LIST_OBJECTS,
        RequestClass.BULK,
        (caller, request) -> openBlockLocator.apply(caller, reader.listObjects(caller, request)));
    registerQuery(ObjectMethods.LIST_UPLOADS, RequestClass.BULK, reader::listUploads);
    registerQuery(ObjectMethods.LIST_PARTS, RequestClass.BULK, reader::listParts);
    registerQuery(
        ObjectMethods.LIST_ACCESS_KEYS,
        RequestClass.BULK,
        (caller, request) -> reader.getAccessKeys().listKeys(request.getAccessKeyId()));
    registerQuery(
        ObjectMethods.GET_ACCESS_KEY,
        RequestClass.NAMESPACE,
        (caller, request) ->
            requireNonNullElse(
                reader.getAccessKeys().findKey(request.getAccessKeyId()),
                AccessKey.getDefaultInstance()));
    context.register(ObjectMethods.CHANGE_OBJECT, this::changeObject);
    context.register(
        ObjectMethods.CREATE_ACCESS_KEY,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall()).setCreateAccessKey(request.getKey())));
    context.register(
        ObjectMethods.DELETE_ACCESS_KEY,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setDeleteAccessKey(request.toBuilder().clearCall())));
  }

  private <Q extends MessageLite, R extends MessageLite> void registerQuery(
      RpcMethod<Q, R> method, RequestClass requestClass, NamespaceHandlers.Query<Q, R> query) {
    context.register(
        method,
        (peer, request) ->
            context
                .awaitReadBarrier(requestClass)
                .thenCompose(confirmed -> runQuery(query, peer, request)));
  }

  private CompletableFuture<FileInfo> changeObject(PeerIdentity peer, ChangeObjectRequest request) {
    ChangeObjectRequest.Builder change = request.toBuilder().clearCall();
    change.setUseTrash(
        FeatureLevel.of(context.getView().getSummary()).checksObjectDeletions()
            && !context.getSettings().get(ServiceSettings.TRASH_RETENTION).isZero());
    if (request.getChange() == ChangeObjectRequest.Change.COMPLETE_UPLOAD) {
      change.setBlockSize(context.getSettings().get(ServiceSettings.BLOCK_SIZE));
    }
    return subtreeGuard
        .proposeChange(createCommand(peer, request.getCall()).setChangeObject(change).build())
        .thenApply(CommandResult::getObject);
  }

  private CompletableFuture<Empty> proposeCommand(Command.Builder command) {
    return context
        .propose(command.build(), RequestClass.NAMESPACE)
        .thenApply(result -> Empty.getDefaultInstance());
  }
}
