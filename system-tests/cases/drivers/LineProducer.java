import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends each input line "PARTITION VALUE" with the stock producer, and prints the results.
 * Arguments: BOOTSTRAP TOPIC [KEY=VALUE...].
 */
public class LineProducer {
  public static void main(String[] arguments) throws Exception {
    var properties = new Properties();
    properties.put("bootstrap.servers", arguments[0]);
    for (int i = 2; i < arguments.length; i++) {
      String[] setting = arguments[i].split("=", 2);
      properties.put(setting[0], setting[1]);
    }
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.partitionsFor(arguments[1]);
      System.out.println("ready");
      var input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        long sendNanos = System.nanoTime();
        producer.send(
            new ProducerRecord<>(arguments[1], Integer.parseInt(fields[0]), null, fields[1]),
            (metadata, error) ->
                System.out.printf(
                    "%.20s after %d ms: %s%n",
                    fields[1],
                    (System.nanoTime() - sendNanos) / 1_000_000,
                    error == null ? "offset " + metadata.offset() : error));
      }
    }
  }
}
