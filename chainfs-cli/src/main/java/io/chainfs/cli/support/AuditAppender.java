package io.chainfs.cli.support;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AsyncAppenderBase;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeAndTimeBasedRollingPolicy;
import ch.qos.logback.core.util.FileSize;
import java.nio.file.Path;

/** Formats and writes audit records on its own thread. A full queue blocks instead of dropping. */
final class AuditAppender extends AsyncAppenderBase<ILoggingEvent> {
  private static final int QUEUE_CAPACITY = 16_384;
  private static final int MAX_AGE_DAYS = 90;
  private static final String MAX_FILE_SIZE = "128MB";
  private static final String MAX_TOTAL_SIZE = "2GB";

  private AuditAppender() {}

  static AuditAppender startAppender(LoggerContext context, Path auditFile) {
    RollingFileAppender<ILoggingEvent> file = new RollingFileAppender<>();
    file.setContext(context);
    file.setName("audit-file");
    file.setFile(auditFile.toString());
    file.setEncoder(Logging.createEncoder(context, "%msg%n"));

    SizeAndTimeBasedRollingPolicy<ILoggingEvent> policy = new SizeAndTimeBasedRollingPolicy<>();
    policy.setContext(context);
    policy.setParent(file);
    policy.setFileNamePattern(auditFile + ".%d{yyyy-MM-dd,UTC}.%i.gz");
    policy.setMaxFileSize(FileSize.valueOf(MAX_FILE_SIZE));
    policy.setMaxHistory(MAX_AGE_DAYS);
    policy.setTotalSizeCap(FileSize.valueOf(MAX_TOTAL_SIZE));
    policy.start();
    file.setRollingPolicy(policy);
    file.start();

    AuditAppender appender = new AuditAppender();
    appender.setContext(context);
    appender.setName("audit");
    appender.setQueueSize(QUEUE_CAPACITY);
    appender.addAppender(file);
    appender.start();
    return appender;
  }
}
