import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Each producer has the default settings and sends one record. Prints how many have no
 * acknowledgment. Arguments: BOOTSTRAP TOPIC PRODUCER_COUNT TIMEOUT_SECONDS.
 */
public class NewProducers {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
    int producerCount = Integer.parseInt(arguments[2]);
    var unacknowledged = new CountDownLatch(producerCount);
    Callback callback =
        (_, error) -> {
          if (error == null) {
            unacknowledged.countDown();
          }
        };
    for (int i = 0; i < producerCount; i++) {
      var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
      Thread.ofPlatform()
          .start(() -> producer.send(new ProducerRecord<>(arguments[1], "record"), callback));
    }
    unacknowledged.await(Long.parseLong(arguments[3]), TimeUnit.SECONDS);
    System.out.println(unacknowledged.getCount());
    Runtime.getRuntime().halt(0);
  }
}
