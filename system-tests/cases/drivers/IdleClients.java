import io.flotilla.client.AppendResult;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.Producer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Arguments: BOOTSTRAP CLIENT_COUNT SECONDS. After a line of input, each client appends to the
 * topic auth for SECONDS. Prints the number of clients that got no acknowledgment.
 */
public class IdleClients {
  public static void main(String[] arguments) throws Exception {
    List<Runnable> appendTasks = new ArrayList<>();
    Set<Producer> stalledProducers = ConcurrentHashMap.newKeySet();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      var client = new FlotillaClient(arguments[0]);
      Partition partition = client.listPartitions(List.of("auth")).join().getFirst();
      Producer producer = client.createProducer();
      producer.append(partition, new byte[10]).join();
      stalledProducers.add(producer);
      appendTasks.add(
          () ->
              producer.append(
                  partition,
                  new byte[10],
                  result -> {
                    if (result instanceof AppendResult.Acknowledged) {
                      stalledProducers.remove(producer);
                    }
                  }));
    }
    System.out.println("ready");
    System.in.read();
    Instant deadline = Instant.now().plusSeconds(Integer.parseInt(arguments[2]));
    while (Instant.now().isBefore(deadline)) {
      appendTasks.forEach(Runnable::run);
      Thread.sleep(Duration.ofMillis(100));
    }
    System.out.println(stalledProducers.size());
    System.exit(0);
  }
}
