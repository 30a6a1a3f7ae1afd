package io.chainfs.config;

/** An unknown key or an invalid value. The message is one line, addressed to the operator. */
public final class ConfigurationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}
