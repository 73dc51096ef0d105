import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: BOOTSTRAP PREFIX PARTITION_COUNT. proxied_clients.py describes the output. */
public final class ProfileProducers {
  private static final Map<String, Object> FAILOVER_SETTINGS =
      Map.of(
          "linger.ms", 0,
          "retry.backoff.ms", 10,
          "retry.backoff.max.ms", 100,
          "reconnect.backoff.ms", 10,
          "reconnect.backoff.max.ms", 100,
          "request.timeout.ms", 1000,
          "socket.connection.setup.timeout.ms", 1000,
          "socket.connection.setup.timeout.max.ms", 1000);

  private static volatile boolean stopRequested;

  public static void main(String[] arguments) throws Exception {
    var refreshing = new HashMap<>(FAILOVER_SETTINGS);
    refreshing.put("metadata.max.age.ms", 300);
    Map<String, Map<String, Object>> profiles =
        Map.of(
            "default", Map.of(),
            "failover", FAILOVER_SETTINGS,
            "refreshing", refreshing,
            "default_refreshing", Map.of("metadata.max.age.ms", 500, "linger.ms", 0));
    List<Thread> threads = new ArrayList<>();
    profiles.forEach(
        (profile, settings) -> {
          for (String pace : List.of("steady", "sparse", "transient")) {
            String name = arguments[1] + "-" + profile + "-" + pace;
            threads.add(Thread.ofPlatform().start(() -> runProducers(arguments, name, settings)));
          }
        });
    System.in.read();
    stopRequested = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void runProducers(String[] arguments, String name, Map<String, Object> settings) {
    var config = new HashMap<>(settings);
    config.put("bootstrap.servers", arguments[0]);
    config.put("buffer.memory", 8 << 20);
    var random = ThreadLocalRandom.current();
    int recordCount = name.endsWith("transient") ? 60 : Integer.MAX_VALUE;
    for (int instance = 0; !stopRequested; instance++) {
      String source = name + "." + instance;
      config.put("client.id", source);
      try (var producer =
          new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
        for (int number = 0; number < recordCount && !stopRequested; number++) {
          int partition = random.nextInt(Integer.parseInt(arguments[2]));
          String value = source + ":" + number;
          long startMillis = System.currentTimeMillis();
          producer.send(
              new ProducerRecord<>("auth", partition, null, value),
              (metadata, failure) ->
                  System.out.println(
                      "%s %s %d %d %d %s"
                          .formatted(
                              failure == null ? "ok" : "error",
                              value,
                              partition,
                              startMillis,
                              System.currentTimeMillis(),
                              failure == null ? metadata.offset() : failure)));
          Thread.sleep(name.endsWith("sparse") ? random.nextInt(1500) : 30);
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
