import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: BOOTSTRAP TOPIC. mixed_clients.py describes the input and the output. */
public final class NumberedProducer {
  public static void main(String[] arguments) throws Exception {
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0]);
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      for (int number = 0; System.in.available() == 0; number++) {
        String value = Integer.toString(number);
        producer.send(
            new ProducerRecord<>(arguments[1], number % 4, value, value),
            (metadata, failure) ->
                System.out.println(
                    failure == null
                        ? "ok " + value + " " + metadata.offset()
                        : "unknown " + value + " " + failure.getClass()));
        Thread.sleep(3);
      }
    }
  }
}
