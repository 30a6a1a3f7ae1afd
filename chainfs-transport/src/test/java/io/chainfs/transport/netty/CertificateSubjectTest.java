package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateSubjectTest {
  @Test
  void everyValueOfAMultiValuedRdnCounts() throws ChainFsException {
    PeerIdentity identity = TlsContext.parseSubject("CN=alice+OU=user+O=c,O=a+O=b");

    assertThat(identity.name()).isEqualTo("alice");
    assertThat(identity.role()).isEqualTo(Role.USER);
    assertThat(identity.groups()).containsExactlyInAnyOrder("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CN=alice,OU=user+OU=admin",
        "CN=alice+OU=user,OU=admin",
        "CN=alice+CN=bob,OU=user",
        "CN=,OU=user",
        "CN=#04024869,OU=user"
      })
  void ambiguousSubjectIsRefused(String subject) {
    assertThatThrownBy(() -> TlsContext.parseSubject(subject))
        .isInstanceOf(ChainFsException.class)
        .hasMessageContaining("needs one CN");
  }
}
