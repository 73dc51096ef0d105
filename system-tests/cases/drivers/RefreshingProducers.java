import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** migration_faults.py describes the arguments and the output. */
public final class RefreshingProducers {
  public static void main(String[] arguments) throws Exception {
    int producerCount = Integer.parseInt(arguments[2]);
    var serializer = new StringSerializer();
    var producers = new ArrayList<KafkaProducer<String, String>>();
    for (int index = 0; index < producerCount; index++) {
      var config = new HashMap<String, Object>();
      config.put("bootstrap.servers", arguments[0]);
      config.put("client.id", arguments[1] + index);
      config.put("linger.ms", 0);
      config.put("request.timeout.ms", 5000);
      config.put("metadata.max.age.ms", index % 2 == 0 ? 200 : 300_000);
      if (!arguments[3].isEmpty()) {
        config.put("security.protocol", "SSL");
        config.put("ssl.keystore.type", "PEM");
        config.put("ssl.keystore.key", Files.readString(Path.of(arguments[3], "app.key")));
        config.put(
            "ssl.keystore.certificate.chain", Files.readString(Path.of(arguments[3], "app.crt")));
        config.put("ssl.truststore.type", "PEM");
        config.put("ssl.truststore.location", arguments[3] + "/ca.crt");
      }
      producers.add(new KafkaProducer<>(config, serializer, serializer));
    }
    for (int number = 0; System.in.available() == 0; number++) {
      int index = number / 4 % 2 == 0 ? number / 8 % 2 : number / 8 % producerCount;
      String value = arguments[1] + index + " " + number;
      producers
          .get(index)
          .send(
              new ProducerRecord<>("auth", number % 4, null, value),
              (metadata, failure) ->
                  System.out.println(
                      value
                          + (failure == null
                              ? " ok " + metadata.offset()
                              : " failed " + failure.getClass().getSimpleName())));
      Thread.sleep(2);
    }
    producers.forEach(KafkaProducer::close);
  }
}
