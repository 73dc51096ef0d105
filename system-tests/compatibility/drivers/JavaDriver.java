import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java client at its defaults. client_run.py describes the arguments and the output. */
public final class JavaDriver {
  public static void main(String[] arguments) {
    if (arguments[0].equals("produce")) {
      produceRecords(arguments[1], arguments[2]);
    } else {
      consumeRecords(arguments[1], arguments[2]);
    }
  }

  private static void produceRecords(String bootstrapServers, String topic) {
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrapServers);
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .map(line -> line.split(":"))
          .forEach(
              fields ->
                  producer.send(
                      new ProducerRecord<>(topic, fields[0], fields[1]),
                      JavaDriver::reportDelivery));
    }
  }

  private static void reportDelivery(RecordMetadata metadata, Exception failure) {
    if (failure != null) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    System.out.printf(
        "delivered to partition %d (offset %d)%n", metadata.partition(), metadata.offset());
  }

  private static void consumeRecords(String bootstrapServers, String topic) {
    var deserializer = new StringDeserializer();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", bootstrapServers,
            "group.id", topic,
            "auto.offset.reset", "earliest");
    var consumer = new KafkaConsumer<>(config, deserializer, deserializer);
    consumer.subscribe(List.of(topic));
    while (true) {
      for (var record : consumer.poll(Duration.ofSeconds(1))) {
        System.out.println(
            "consumed " + record.partition() + " " + record.offset() + " " + record.key());
      }
    }
  }
}
