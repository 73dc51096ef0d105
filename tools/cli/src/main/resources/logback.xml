<configuration>
  <!-- Standard output belongs to the command's result. -->
  <appender name="stderr" class="io.flotilla.cli.StandardErrorAppender">
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <!-- "flotilla server" sets flotilla.log.default to INFO; FLOTILLA_LOG_LEVEL overrides both. -->
  <logger name="io.flotilla" level="${FLOTILLA_LOG_LEVEL:-${flotilla.log.default:-WARN}}"/>
  <!-- The stock client warns about every retry, and retries are normal during a move. -->
  <logger name="org.apache.kafka" level="${FLOTILLA_LOG_LEVEL:-ERROR}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
