import java.util.Map;
import java.util.Scanner;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: BOOTSTRAP. After a line on standard input, sends one record to each of the partitions
 * 0 to 2.
 */
public class FirstBatchProducer {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            arguments[0],
            "delivery.timeout.ms",
            3_600_000,
            "metadata.max.idle.ms",
            3_600_000,
            "linger.ms",
            100);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("auth", 3, null, "connect")).get();
      System.out.println("ready");
      new Scanner(System.in).nextLine();
      var futures =
          IntStream.range(0, 3)
              .mapToObj(
                  partition -> producer.send(new ProducerRecord<>("auth", partition, null, "java")))
              .toList();
      for (var future : futures) {
        System.out.println("acknowledged " + future.get());
      }
    }
  }
}
