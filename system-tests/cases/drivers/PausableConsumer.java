import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Arguments: BOOTSTRAP GROUP [KEY=VALUE...]. Consumes auth, and prints each value. An input line
 * starts a pause between two polls, as long processing does, and the next one ends it.
 */
public class PausableConsumer {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("group.id", arguments[1]);
    for (int index = 2; index < arguments.length; index++) {
      settings.put(arguments[index].split("=")[0], arguments[index].split("=")[1]);
    }
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of("auth"));
    boolean manual = "false".equals(settings.get("enable.auto.commit"));
    while (true) {
      if (System.in.available() > 0) {
        System.in.readNBytes(2);
      }
      try {
        var records = consumer.poll(Duration.ofMillis(100));
        records.forEach(record -> System.out.println(record.value()));
        if (manual && !records.isEmpty()) {
          consumer.commitSync();
        }
      } catch (KafkaException e) {
        System.err.println(e);
      }
    }
  }
}
