import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Arguments: BOOTSTRAP PRODUCER_COUNT PARTITION_COUNT. Each producer appends to "auth" steadily,
 * and to "cards" every 5 to 9 s. For each acknowledged record of "cards", it prints {@code KEY
 * PARTITION EXPECTED_PARTITION KNOWN_PARTITION_COUNT TIME_MILLIS}.
 */
public final class KeyedProducers {
  private static final int KEY_COUNT = 6;

  public static void main(String[] arguments) {
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      Thread.ofPlatform().start(() -> runProducer(arguments[0], Integer.parseInt(arguments[2])));
    }
  }

  private static void runProducer(String bootstrap, int partitionCount) {
    // Both periods are 5 minutes by default.
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", bootstrap,
            "metadata.max.idle.ms", 5000,
            "metadata.max.age.ms", 2000);
    var random = ThreadLocalRandom.current();
    long dueMillis = System.currentTimeMillis() + random.nextInt(5000);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int number = 0; ; number++) {
        producer.send(new ProducerRecord<>("auth", number % partitionCount, null, "value"));
        if (System.currentTimeMillis() >= dueMillis) {
          sendKeys(producer, partitionCount);
          dueMillis = System.currentTimeMillis() + random.nextInt(5000, 9000);
        }
        Thread.sleep(200);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void sendKeys(KafkaProducer<String, String> producer, int partitionCount) {
    int knownCount = producer.partitionsFor("cards").size();
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "card-" + index;
      int expected = Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % partitionCount;
      producer.send(
          new ProducerRecord<>("cards", key, "value"),
          (metadata, failure) -> {
            if (failure == null) {
              System.out.println(
                  "%s %d %d %d %d"
                      .formatted(
                          key, metadata.partition(), expected, knownCount, metadata.timestamp()));
            }
          });
    }
  }
}
