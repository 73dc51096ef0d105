import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Arguments: BOOTSTRAP GROUP LAST_VALUE. Polls `auth` until LAST_VALUE and prints the record count.
 * After a line on standard input it commits: an explicit offset if GROUP ends with "explicit", and
 * otherwise its position. If GROUP starts with "assigned", the consumer is not a member.
 */
public class CommittingConsumer {
  public static void main(String[] arguments) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            arguments[0],
            "group.id",
            arguments[1],
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      if (arguments[1].startsWith("assigned")) {
        consumer.assign(List.of(new TopicPartition("auth", 0)));
      } else {
        consumer.subscribe(List.of("auth"));
      }
      int recordCount = 0;
      long nextOffset = -1;
      for (int pollIndex = 0; nextOffset < 0 && pollIndex < 60; pollIndex++) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          recordCount++;
          nextOffset = record.value().equals(arguments[2]) ? record.offset() + 1 : nextOffset;
        }
      }
      System.out.println(recordCount);
      new Scanner(System.in).nextLine();
      if (arguments[1].endsWith("explicit")) {
        consumer.commitSync(
            Map.of(new TopicPartition("auth", 0), new OffsetAndMetadata(nextOffset)));
      } else {
        consumer.commitSync();
      }
    }
  }
}
