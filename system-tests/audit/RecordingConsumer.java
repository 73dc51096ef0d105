import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Prints "OFFSET VALUE" for each record of partition 0. Arguments: BOOTSTRAP_SERVERS TOPIC. */
final class RecordingConsumer {
  public static void main(String[] arguments) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[0], "auto.offset.reset", "earliest");
    var deserializer = new StringDeserializer();
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    try (var consumer = new KafkaConsumer<>(settings, deserializer, deserializer)) {
      consumer.assign(List.of(new TopicPartition(arguments[1], 0)));
      while (parent.isAlive()) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.println(record.offset() + " " + record.value());
        }
      }
    }
  }
}
