import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Arguments: BOOTSTRAP GROUP TOPIC COUNT [KEY=VALUE...]. Runs COUNT consumers, and prints events.
 */
public class GroupConsumer {
  public static void main(String[] arguments) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("group.id", arguments[1]);
    settings.put("auto.offset.reset", "earliest");
    for (int index = 4; index < arguments.length; index++) {
      settings.put(arguments[index].split("=")[0], arguments[index].split("=")[1]);
    }
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      String name = "java-" + index;
      new Thread(() -> consumeTopic(name, settings, arguments[2])).start();
    }
  }

  private static void consumeTopic(String name, Map<String, Object> settings, String topic) {
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(
        List.of(topic),
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            System.out.println(name + " revoked " + partitions);
          }

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            System.out.println(name + " assigned " + partitions);
          }
        });
    for (long deadline = System.nanoTime() + Duration.ofMinutes(20).toNanos();
        System.nanoTime() - deadline < 0; ) {
      try {
        for (var record : consumer.poll(Duration.ofMillis(500))) {
          System.out.println(name + " record " + record.partition());
        }
      } catch (KafkaException e) {
        System.out.println(name + " exception " + e);
      }
    }
  }
}
