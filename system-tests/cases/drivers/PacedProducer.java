import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: BOOTSTRAP TOPIC [KEY=VALUE...]. Sends 20 records/s, and prints each result. */
public class PacedProducer {
  public static void main(String[] arguments) throws Exception {
    var properties = new Properties();
    properties.put("bootstrap.servers", arguments[0]);
    for (int i = 2; i < arguments.length; i++) {
      properties.put(arguments[i].split("=")[0], arguments[i].split("=")[1]);
    }
    var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    for (int number = 0; number < 12_000; number++) {
      long sendNanos = System.nanoTime();
      producer.send(
          new ProducerRecord<>(arguments[1], "record-" + number),
          (_, error) ->
              System.out.println(
                  (error == null ? "acknowledged " : "failed ")
                      + (System.nanoTime() - sendNanos) / 1_000_000));
      Thread.sleep(50);
    }
  }
}
