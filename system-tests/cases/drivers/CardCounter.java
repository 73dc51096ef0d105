import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * Counts the numbers in the topic "input" by their remainder, in total and per window, with the
 * defaults of Kafka Streams. Arguments: BOOTSTRAP STATE_DIRECTORY CARD_COUNT.
 */
public final class CardCounter {
  public static void main(String[] arguments) {
    int cardCount = Integer.parseInt(arguments[2]);
    var builder = new StreamsBuilder();
    KGroupedStream<String, String> cards =
        builder
            .<String, String>stream("input")
            .groupBy((_, value) -> "" + Integer.parseInt(value) % cardCount, Grouped.as("cards"));
    cards.count(Materialized.as("total")).toStream().mapValues(n -> n.toString()).to("totals");
    cards
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofHours(1), Duration.ofHours(1)))
        .count(Materialized.as("window"))
        .toStream()
        .map((key, n) -> KeyValue.pair(key.key() + "@" + key.window().start(), n.toString()))
        .to("windows");

    var config = new Properties();
    config.put("bootstrap.servers", arguments[0]);
    config.put("application.id", "counter");
    config.put("state.dir", arguments[1]);
    config.put("default.key.serde", Serdes.StringSerde.class);
    config.put("default.value.serde", Serdes.StringSerde.class);
    var streams = new KafkaStreams(builder.build(), config);
    Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
    streams.start();
  }
}
