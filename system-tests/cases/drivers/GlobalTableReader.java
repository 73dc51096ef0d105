import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.QueryableStoreTypes;

/**
 * Arguments: BOOTSTRAP STATE_DIRECTORY. Runs a GlobalKTable of the topic auth for 8 s, with the
 * defaults of Kafka Streams. Prints the number of its keys, or "failed".
 */
public final class GlobalTableReader {
  public static void main(String[] arguments) throws Exception {
    var builder = new StreamsBuilder();
    builder.globalTable("auth", Materialized.as("cards"));
    var config = new Properties();
    config.put("bootstrap.servers", arguments[0]);
    config.put("application.id", "reader");
    config.put("state.dir", arguments[1]);
    config.put("default.key.serde", Serdes.StringSerde.class);
    config.put("default.value.serde", Serdes.StringSerde.class);
    try (var streams = new KafkaStreams(builder.build(), config)) {
      streams.start();
      Thread.sleep(8000);
      if (streams.state() != KafkaStreams.State.RUNNING) {
        System.out.println("failed");
        return;
      }
      var query = StoreQueryParameters.fromNameAndType("cards", QueryableStoreTypes.keyValueStore());
      int keyCount = 0;
      try (var entries = streams.store(query).all()) {
        for (; entries.hasNext(); entries.next()) {
          keyCount++;
        }
      }
      System.out.println(keyCount);
    }
  }
}
