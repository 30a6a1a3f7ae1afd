package io.chainfs.metadata.log.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.transport.HostCache;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupPeersTest {
  @Test
  void everyValidMemberIsResolvedWithItsRaftPort() {
    List<String> resolvedAddresses = new ArrayList<>();
    HostCache hostCache =
        new HostCache() {
          @Override
          public String findIpAddress(String address) {
            resolvedAddresses.add(address);
            return "";
          }
        };

    GroupPeers.resolveRaftHosts(List.of("a.test:7400", "no port", "b.test:7500"), hostCache);

    assertThat(resolvedAddresses).containsExactly("a.test:7401", "b.test:7501");
  }
}
