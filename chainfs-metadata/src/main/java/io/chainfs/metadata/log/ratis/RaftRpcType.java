package io.chainfs.metadata.log.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Lets Ratis, which instantiates this class by name, use a {@link RaftTransport}. */
public final class RaftRpcType implements RpcType {
  static final String TRANSPORT_PARAMETER = "chainfs.transport";

  @Override
  public String name() {
    return RaftRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(TRANSPORT_PARAMETER, RaftTransport.class);
  }
}
