package io.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.console.CommandException;
import io.flotilla.client.ClientException;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import io.flotilla.client.Reader;
import io.flotilla.client.StoredRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla read}. */
@Command(
    name = "read",
    description = "Print a partition's records, with all that were acknowledged before the call.")
public final class ReadCommand implements Callable<Integer> {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(10);

  @Mixin private final PartitionOptions target = new PartitionOptions();

  @Option(names = "--from", paramLabel = "OFFSET", description = "Default: the first offset.")
  private @Nullable Long fromOffset;

  @Option(names = "--follow", description = "Keep printing new records.")
  private boolean follow;

  @Option(names = "--offsets", description = "Print the offset and a tab before each record.")
  private boolean printOffsets;

  @Option(names = "--json", description = "Print JSON, with keys, headers and timestamps.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (fromOffset != null) {
      CommandException.checkRange("--from", fromOffset, 0, Long.MAX_VALUE);
    }
    if (follow && json) {
      throw CommandException.createUsageError(
          "--json prints one document, so it cannot be combined with --follow");
    }
    try (FlotillaClient client = target.createClient()) {
      printRange(client, fetchRange(client));
    } catch (IOException | UncheckedIOException e) {
      // The consumer of the output, such as head, has read all that it needs.
      if (!String.valueOf(e.getMessage()).endsWith("Broken pipe")) {
        throw e;
      }
    }
    return ExitCode.OK;
  }

  private ReadRange fetchRange(FlotillaClient client) {
    Partition partition = target.findPartition(client);
    long startOffset = ClientException.awaitResult(client.fetchStartOffsets(List.of(partition)))[0];
    long endOffset = fetchEndOffset(client, partition);
    long firstOffset = fromOffset == null ? startOffset : fromOffset;
    if (firstOffset < startOffset || firstOffset > endOffset) {
      throw new CommandException(
          "--from %d is out of range: %s has start_offset %d and end_offset %d"
              .formatted(firstOffset, partition, startOffset, endOffset));
    }
    return new ReadRange(partition, firstOffset, follow ? ReadRange.UNBOUNDED : endOffset);
  }

  private static long fetchEndOffset(FlotillaClient client, Partition partition) {
    return ClientException.awaitResult(client.fetchEndOffsets(List.of(partition)))[0];
  }

  private void printRange(FlotillaClient client, ReadRange range)
      throws IOException, InterruptedException {
    try (var output = new ItemWriter(json ? "records" : null)) {
      ReadRange remaining = range;
      // The records that supersede those which the cleaner has removed can be above the range.
      while (printRecords(client, remaining, output)
          < remaining.endOffset() - remaining.startOffset()) {
        long endOffset = Math.max(remaining.endOffset(), fetchEndOffset(client, range.partition()));
        remaining = new ReadRange(range.partition(), remaining.endOffset(), endOffset);
      }
    }
  }

  /** Returns the number of records. */
  private long printRecords(FlotillaClient client, ReadRange range, ItemWriter output)
      throws IOException, InterruptedException {
    var recordCount = new AtomicLong();
    try (Reader reader =
        client.startRecordReader(
            List.of(range),
            record -> {
              printRecord(output, record);
              recordCount.incrementAndGet();
            })) {
      while (follow && !reader.getCompletion().isDone()) {
        Thread.sleep(FLUSH_INTERVAL);
        output.flushItems();
      }
      ClientException.awaitResult(reader.getCompletion());
    }
    return recordCount.get();
  }

  private void printRecord(ItemWriter output, StoredRecord record) {
    byte[] bytes = Objects.requireNonNullElse(record.value(), new byte[0]);
    try {
      if (json) {
        output.writeItem(RecordJson.encodeRecord(record));
      } else if (printOffsets) {
        output.writeItem((record.offset() + "\t").getBytes(UTF_8), bytes);
      } else {
        output.writeItem(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
