import io.flotilla.client.AppendResult;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.FlotillaClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;

/** LineProducer with the client library. Arguments: BOOTSTRAP TOPIC TIMEOUT_MILLIS. */
public class LibraryLineProducer {
  public static void main(String[] arguments) throws Exception {
    var timeout = Duration.ofMillis(Long.parseLong(arguments[2]));
    var options = ClientOptions.createDefault(arguments[0]).withOperationTimeout(timeout);
    try (var client = new FlotillaClient(options)) {
      var partitions = client.listPartitions(List.of(arguments[1])).join();
      var producer = client.createProducer();
      System.out.println("ready");
      var input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        long sendNanos = System.nanoTime();
        producer
            .append(partitions.get(Integer.parseInt(fields[0])), fields[1].getBytes())
            .thenAccept(
                result ->
                    System.out.printf(
                        "%.20s after %d ms: %s%n",
                        fields[1],
                        (System.nanoTime() - sendNanos) / 1_000_000,
                        result instanceof AppendResult.Acknowledged(long offset)
                            ? "offset " + offset
                            : result));
      }
    }
  }
}
