<configuration>
  <root level="ERROR"/>
</configuration>
