package io.chainfs.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.Duration;
import ch.qos.logback.core.util.FileSize;
import io.chainfs.metadata.audit.AuditLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Configures Logback in code, which starts faster than an XML file. Logback finds this class
 * through {@code ServiceLoader}. The system property {@code logback.configurationFile} replaces it.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  // Control characters in a message, such as a line break in a file name, cannot forge a log line.
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0} %replace(%msg){'\\p{Cc}','?'}%n";
  private static final String MAX_FILE_SIZE = "32MB";
  private static final int ROTATED_FILE_COUNT = 7;

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    if (hasConfigurationFile()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setTarget("System.err");
    replaceAppender(context, appender);
    setLevels(context, Level.ERROR, Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Selects a server's log levels, and rotated files unless {@code logFile} is null. */
  public static void configureServer(@Nullable Path logFile) throws IOException {
    if (hasConfigurationFile()) {
      return;
    }
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    setLevels(context, Level.INFO, Level.WARN);
    if (logFile != null) {
      // Logback does not throw if it cannot open the file.
      Files.createDirectories(logFile.toAbsolutePath().getParent());
      Files.write(logFile, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      redirectToFile(context, logFile, FileSize.valueOf(MAX_FILE_SIZE));
    }
  }

  /**
   * Discards all records, audit included, of the threads with that prefix until the result runs.
   */
  public static Runnable muteThreads(String namePrefix) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    TurboFilter filter =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              Logger logger,
              Level level,
              String format,
              Object[] parameters,
              Throwable error) {
            return Thread.currentThread().getName().startsWith(namePrefix)
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        };
    filter.start();
    context.addTurboFilter(filter);
    return () -> context.getTurboFilterList().remove(filter);
  }

  /** Enables the audit log. It goes to compressed daily files unless {@code auditFile} is null. */
  public static void configureAuditLog(@Nullable Path auditFile) throws IOException {
    if (hasConfigurationFile()) {
      return;
    }
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    Logger logger = context.getLogger(AuditLog.LOGGER_NAME);
    logger.setLevel(Level.INFO);
    if (auditFile != null) {
      Files.write(auditFile, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      AuditAppender appender = AuditAppender.startAppender(context, auditFile);
      logger.addAppender(appender);
      logger.setAdditive(false);
      Runtime.getRuntime().addShutdownHook(new Thread(appender::stop, "audit-log-flush"));
    }
  }

  static PatternLayoutEncoder createEncoder(LoggerContext context, String pattern) {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(pattern);
    encoder.setCharset(UTF_8);
    encoder.start();
    return encoder;
  }

  private static boolean hasConfigurationFile() {
    return System.getProperty("logback.configurationFile") != null;
  }

  private static void setLevels(LoggerContext context, Level defaultLevel, Level libraryLevel) {
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
    context
        .getLogger("io.chainfs")
        .setLevel(Level.toLevel(System.getenv("CHAINFS_LOG_LEVEL"), defaultLevel));
  }

  static void redirectToFile(LoggerContext context, Path logFile, FileSize maxFileSize) {
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setFile(logFile.toString());

    FixedWindowRollingPolicy rollingPolicy = new FixedWindowRollingPolicy();
    rollingPolicy.setContext(context);
    rollingPolicy.setParent(appender);
    rollingPolicy.setFileNamePattern(logFile + ".%i");
    rollingPolicy.setMaxIndex(ROTATED_FILE_COUNT);
    rollingPolicy.start();
    appender.setRollingPolicy(rollingPolicy);

    SizeBasedTriggeringPolicy<ILoggingEvent> triggeringPolicy = new SizeBasedTriggeringPolicy<>();
    triggeringPolicy.setContext(context);
    triggeringPolicy.setMaxFileSize(maxFileSize);
    // By default, Logback checks the size only once a minute.
    triggeringPolicy.setCheckIncrement(new Duration(0));
    triggeringPolicy.start();
    appender.setTriggeringPolicy(triggeringPolicy);
    replaceAppender(context, appender);
  }

  private static void replaceAppender(
      LoggerContext context, OutputStreamAppender<ILoggingEvent> appender) {
    appender.setContext(context);
    appender.setName("main");
    appender.setEncoder(createEncoder(context, PATTERN));
    appender.start();
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }

  /** For a process that replays mutations which were recorded when they first ran. */
  public static void disableAuditLog() {
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLogger(AuditLog.LOGGER_NAME)
        .setLevel(Level.OFF);
  }
}
