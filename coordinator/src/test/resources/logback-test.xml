<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %message%n</pattern></encoder>
  </appender>
  <logger name="org.skyshard" level="INFO"/>
  <logger name="org.apache" level="OFF"/>
  <root level="WARN"><appender-ref ref="console"/></root>
</configuration>
