package io.chainfs.simulation.bug;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Overrides one method of an interface without a forwarding class. */
final class Decorators {
  interface Replacement {
    Object invoke(Object[] arguments) throws IOException;
  }

  private Decorators() {}

  static <T> T overrideMethod(
      Class<T> type, T delegate, String methodName, Replacement replacement) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return method.getName().equals(methodName)
                    ? replacement.invoke(arguments)
                    : method.invoke(delegate, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
