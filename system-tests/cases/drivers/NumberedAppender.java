import io.flotilla.client.AppendResult;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import java.util.Arrays;
import java.util.List;

/**
 * Arguments: BOOTSTRAP TOPIC. mixed_clients.py describes the input and the output. The records of
 * partition 0 have 40 kB, so its segments reach 64 MiB. Each 25th acknowledgment starts a read.
 */
public final class NumberedAppender {
  public static void main(String[] arguments) throws Exception {
    try (var client = new FlotillaClient(arguments[0])) {
      List<Partition> partitions = client.listPartitions(List.of(arguments[1])).join();
      var producer = client.createProducer();
      for (int index = 0; System.in.available() == 0; index++) {
        int number = index;
        Partition partition = partitions.get(number % 4);
        byte[] value = (number + " ".repeat(number % 4 == 0 ? 40_000 : 0)).getBytes();
        producer.append(
            partition,
            value,
            result -> {
              switch (result) {
                case AppendResult.Acknowledged(long offset) -> {
                  System.out.println("ok " + number + " " + offset);
                  if (number % 25 == 0) {
                    checkRead(client, partition, number, offset, value);
                  }
                }
                case AppendResult.Refused(String reason) ->
                    System.out.println("refused " + number + " " + reason);
                case AppendResult.OutcomeUnknown(String reason) ->
                    System.out.println("unknown " + number + " " + reason);
              }
            });
        Thread.sleep(5);
      }
      Thread.sleep(2000);
    }
  }

  private static void checkRead(
      FlotillaClient client, Partition partition, int number, long offset, byte[] value) {
    client
        .read(partition, offset)
        .whenComplete(
            (page, failure) -> {
              if (failure != null) {
                System.out.println("read_failure " + number + " " + failure);
              } else if (page.endOffset() <= offset
                  || page.entries().isEmpty()
                  || !Arrays.equals(page.entries().getFirst().value(), value)) {
                System.out.printf(
                    "wrong_read %d offset=%d endOffset=%d entryCount=%d%n",
                    number, offset, page.endOffset(), page.entries().size());
              }
            });
    client
        .fetchEndOffsets(List.of(partition))
        .thenAccept(
            endOffsets -> {
              if (endOffsets[0] <= offset) {
                System.out.println("wrong_read " + number + " endOffset=" + endOffsets[0]);
              }
            });
  }
}
