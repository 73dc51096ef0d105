import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads partition 0 from its start with the stock consumer, for at most SECONDS after the first
 * poll. Arguments: BOOTSTRAP TOPIC SECONDS [KEY=VALUE...]. Prints the records read and the ms
 * taken.
 */
public class BacklogConsumer {
  public static void main(String[] arguments) {
    var properties = new Properties();
    properties.put("bootstrap.servers", arguments[0]);
    for (int i = 3; i < arguments.length; i++) {
      String[] setting = arguments[i].split("=", 2);
      properties.put(setting[0], setting[1]);
    }
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      var partition = new TopicPartition(arguments[1], 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      long startNanos = System.nanoTime();
      long limitNanos = Long.parseLong(arguments[2]) * 1_000_000_000L;
      long recordCount = 0;
      while (recordCount < endOffset && System.nanoTime() - startNanos < limitNanos) {
        recordCount += consumer.poll(Duration.ofMillis(100)).count();
      }
      System.out.println(recordCount + " " + (System.nanoTime() - startNanos) / 1_000_000);
    }
  }
}
