package io.chainfs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MethodPoliciesTest {
  /** A {@code known_path} only proves access, and is never resolved. */
  private static final Pattern PATH_FIELD_NAME =
      Pattern.compile("(?!known_path)(.*_)?(paths?|sources?|destination|target)");

  static List<Named<RpcMethod<?, ?>>> listMethods() throws IllegalAccessException {
    List<Named<RpcMethod<?, ?>>> methods = new ArrayList<>();
    for (Class<?> type :
        List.of(
            NamespaceMethods.class,
            AdminMethods.class,
            GroupMethods.class,
            MembershipMethods.class,
            ServiceMethods.class)) {
      for (Field field : type.getFields()) {
        if (field.get(null) instanceof RpcMethod<?, ?> method) {
          methods.add(Named.of(method.name(), method));
        }
      }
    }
    return methods;
  }

  @ParameterizedTest
  @MethodSource("listMethods")
  void everyMethodHasAPolicy(RpcMethod<?, ?> method) {
    assertThat(MethodPolicies.getPolicy(method).method()).isSameAs(method);
    assertThat(MethodPolicies.getPolicy(method.withRelayFlag()).method()).isSameAs(method);
  }

  @Test
  void methodWithoutAPolicyIsRefused() {
    assertThatThrownBy(() -> MethodPolicies.getPolicy(StorageMethods.LIST_REPLICAS))
        .hasMessageContaining("has no policy");
  }

  @ParameterizedTest
  @MethodSource("listMethods")
  @SuppressWarnings("unchecked")
  <Q extends MessageLite> void scopeHasEveryPathOfTheRequest(RpcMethod<Q, ?> method)
      throws IOException {
    if (method.requiredRole() == Role.NODE) {
      return; // A node's paths are local directories.
    }
    Message.Builder request = ((Message) method.requestParser().parseFrom(new byte[0])).toBuilder();
    List<String> expectedPaths = new ArrayList<>();
    setPaths(request, expectedPaths);

    MethodPolicy<Q> policy = MethodPolicies.getPolicy(method);
    assertThat(policy.scope().paths().apply((Q) request.build()))
        .containsExactlyInAnyOrderElementsOf(expectedPaths);
    if (!expectedPaths.isEmpty()) {
      assertThat(policy.server()).isEqualTo(MethodPolicy.Server.CONFIRMED_LEADER);
    }
  }

  @ParameterizedTest
  @MethodSource("listMethods")
  void administratorsActionsAreAudited(RpcMethod<?, ?> method) {
    boolean action =
        method.requiredRole() == Role.ADMIN && !method.name().matches("(Get|List|Read|Release).*");
    assertThat(action && MethodPolicies.getPolicy(method).audit() == MethodPolicy.Audit.NONE)
        .isFalse();
  }

  private static void setPaths(Message.Builder message, List<String> paths) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isRepeated()) {
        setPaths(message.getFieldBuilder(field), paths);
      } else if (field.getType() == FieldDescriptor.Type.STRING
          && PATH_FIELD_NAME.matcher(field.getName()).matches()) {
        String path = "/" + field.getName();
        paths.add(path);
        message.setField(field, field.isRepeated() ? List.of(path) : path);
      }
    }
  }
}
