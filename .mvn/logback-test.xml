<!-- Logging of all test JVMs. Select another level with -Dchainfs.log.level=DEBUG. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${chainfs.log.level:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
