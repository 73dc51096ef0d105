import java.io.FileReader;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The stock Java producer at its defaults. Writes the Append events of history.py until its standard
 * input has a byte. Arguments: bootstrap servers, topic, partition count, seed, output file, and
 * optionally a file of further properties, such as credentials.
 */
final class RecordingProducer {
  private static final long SEND_INTERVAL_NANOS = 3_000_000;

  public static void main(String[] arguments) throws Exception {
    int partitionCount = Integer.parseInt(arguments[2]);
    var random = new Random(Long.parseLong(arguments[3]));
    var serializer = new ByteArraySerializer();
    var settings = new Properties();
    settings.put("bootstrap.servers", arguments[0]);
    if (arguments.length > 5) {
      try (var reader = new FileReader(arguments[5])) {
        settings.load(reader);
      }
    }
    try (var output = new PrintWriter(arguments[4])) {
      var producer = new KafkaProducer<>(settings, serializer, serializer);
      producer.partitionsFor(arguments[1]);
      while (System.in.available() == 0) {
        byte[] value = new byte[random.nextInt(200, 801)];
        random.nextBytes(value);
        int partition = random.nextInt(partitionCount);
        var digest = new BigInteger(1, MessageDigest.getInstance("SHA-256").digest(value), 0, 7);
        double startTime = getTime();
        producer.send(
            new ProducerRecord<>(arguments[1], partition, null, value),
            (metadata, error) ->
                output.printf(
                    "[\"Append\",\"java-default\",true,%s,%s,%s,%s,\"%s\",%s,\"%s\"]\n",
                    partition,
                    digest,
                    startTime,
                    getTime(),
                    error == null ? "acknowledged" : "unknown",
                    error == null ? metadata.offset() : -1,
                    error == null ? "" : error.getClass().getSimpleName()));
        LockSupport.parkNanos(SEND_INTERVAL_NANOS);
      }
      producer.close(Duration.ofSeconds(45));
    }
  }

  /** On Linux, {@code nanoTime} is CLOCK_MONOTONIC, like the times of the other recorders. */
  private static double getTime() {
    return System.nanoTime() / 1e9;
  }
}
