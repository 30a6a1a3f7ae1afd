package io.chainfs.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.ConfigurationException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class NodeListFileTest {
  private static final List<String> HOSTS = List.of("node-1.example", "10.0.0.1", "[::1]");
  private static final List<String> LINE_ENDS =
      List.of("\n", "\r\n", " \t\n", "\n\n", " # rack 1\r\n", "\n# a:1\n  ");

  @Property(seed = "1", tries = 200)
  void savedFileGivesTheAddressesOfACleanOne(
      @ForAll List<@IntRange(min = 1, max = 65_535) Integer> ports, @ForAll long seed) {
    Random random = new Random(seed);
    List<String> addresses =
        ports.stream().map(port -> HOSTS.get(port % HOSTS.size()) + ":" + port).toList();
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "\uFEFF" : "");
    addresses.forEach(
        address -> text.append(address).append(LINE_ENDS.get(random.nextInt(LINE_ENDS.size()))));

    assertThat(NodeListFile.parseAddresses("nodes", text.toString())).isEqualTo(addresses);
  }

  @Property(seed = "1", tries = 200)
  void anyTextGivesAddressesOrNamesALine(@ForAll String text) {
    try {
      assertThat(NodeListFile.parseAddresses("nodes", text))
          .allMatch(address -> address.matches("\\S+:\\d+"));
    } catch (ConfigurationException e) {
      assertThat(e).hasMessageStartingWith("nodes, line ");
    }
  }

  @Example
  void twoAddressesOnALineAreRefused() {
    assertThatThrownBy(() -> NodeListFile.parseAddresses("nodes", "a:1\nb:1,c:1\n"))
        .hasMessageContaining("nodes, line 2: invalid address 'b:1,c:1'");
  }
}
