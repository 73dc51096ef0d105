import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: BOOTSTRAP PARTITION_COUNT. request_history.py describes the output. */
public final class HistoryClient {
  public static void main(String[] arguments) throws Exception {
    int partitionCount = Integer.parseInt(arguments[1]);
    Thread.ofPlatform().daemon().start(() -> consumeRecords(arguments[0], partitionCount));
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0]);
    var producer = new KafkaProducer<>(config, serializer, serializer);
    for (int number = 0; System.in.available() == 0; number++) {
      String value = "java-" + number;
      int partition = number % partitionCount;
      double startTime = System.nanoTime() / 1e9;
      producer.send(
          new ProducerRecord<>("auth", partition, null, value),
          (metadata, failure) ->
              System.out.printf(
                  "append %d %s %.6f %.6f %d %s%n",
                  partition,
                  value,
                  startTime,
                  System.nanoTime() / 1e9,
                  failure == null ? metadata.offset() : -1,
                  failure == null ? "0" : failure.getClass().getSimpleName()));
      Thread.sleep(10);
    }
    producer.close(Duration.ofSeconds(45));
    Thread.sleep(3000);
  }

  private static void consumeRecords(String bootstrap, int partitionCount) {
    var deserializer = new StringDeserializer();
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "auto.offset.reset", "none", "fetch.min.bytes", 500);
    var consumer = new KafkaConsumer<>(config, deserializer, deserializer);
    var partitions =
        IntStream.range(0, partitionCount).mapToObj(i -> new TopicPartition("auth", i)).toList();
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    try {
      while (true) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.printf("record %d %s %d%n", record.partition(), record.value(), record.offset());
        }
      }
    } catch (KafkaException e) {
      System.out.println("error " + e);
    }
  }
}
