import java.io.BufferedReader;
import java.io.FileReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The stock Java consumer, as the only member of the group "java". Writes the Read events of
 * history.py until it has reached the end offsets that its standard input lists on one line.
 * Arguments: bootstrap servers, topic, output file, a file of further properties.
 */
final class RecordingMember {
  public static void main(String[] arguments) throws Exception {
    var settings = new Properties();
    try (var reader = new FileReader(arguments[3])) {
      settings.load(reader);
    }
    settings.putAll(
        Map.of(
            "bootstrap.servers", arguments[0], "group.id", "java", "auto.offset.reset", "earliest"));
    var deserializer = new ByteArrayDeserializer();
    var input = new BufferedReader(new InputStreamReader(System.in));
    var positions = new HashMap<Integer, Long>();
    long[] endOffsets = {Long.MAX_VALUE};
    try (var output = new PrintWriter(arguments[2]);
        var consumer = new KafkaConsumer<>(settings, deserializer, deserializer)) {
      consumer.subscribe(List.of(arguments[1]));
      while (!hasReachedEnd(positions, endOffsets)) {
        var records = consumer.poll(Duration.ofMillis(100));
        for (var partition : records.partitions()) {
          var offsets = new ArrayList<Long>();
          var digests = new ArrayList<BigInteger>();
          for (var record : records.records(partition)) {
            offsets.add(record.offset());
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(record.value());
            digests.add(new BigInteger(1, hash, 0, 7));
          }
          output.printf("[\"Read\",\"java/0\",%s,%s,%s]\n", partition.partition(), offsets, digests);
          positions.put(partition.partition(), offsets.getLast() + 1);
        }
        if (input.ready()) {
          endOffsets = Arrays.stream(input.readLine().split(" ")).mapToLong(Long::parseLong).toArray();
        }
      }
    }
  }

  private static boolean hasReachedEnd(Map<Integer, Long> positions, long[] endOffsets) {
    return IntStream.range(0, endOffsets.length)
        .allMatch(partition -> positions.getOrDefault(partition, 0L) >= endOffsets[partition]);
  }
}
