<configuration>
  <!-- Passes the nodes' messages to the log of the simulation that runs on the calling thread. -->
  <turboFilter class="io.flotilla.simulator.cluster.NodeLogFilter"/>
  <root level="OFF"/>
</configuration>
