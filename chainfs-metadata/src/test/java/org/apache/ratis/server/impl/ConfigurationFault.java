package org.apache.ratis.server.impl;

/** Makes the configuration in the memory of a Ratis server differ from its log's. */
public final class ConfigurationFault {
  private ConfigurationFault() {}

  public static void removeConfigurations(Object division, long startIndex) {
    ((RaftServerImpl) division).getState().truncate(startIndex);
  }
}
