package io.chainfs.metadata.service;

import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.transport.rpc.RpcServer;

/** Lets tests of other packages create a service with the features of an earlier release. */
public final class ServiceFactory {
  private ServiceFactory() {}

  public static MetadataService createService(
      ServiceDependencies dependencies,
      KeyValueStore store,
      RpcServer server,
      LeaderServices.Factory servicesFactory) {
    return new MetadataService(dependencies, store, server, servicesFactory);
  }
}
