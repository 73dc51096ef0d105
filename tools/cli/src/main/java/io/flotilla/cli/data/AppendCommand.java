package io.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.console.CommandException;
import io.flotilla.client.AppendResult;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.Producer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code flotilla append}. One thread reads and sends while another prints, so appends are
 * pipelined and an offset appears without waiting for the next line of input.
 */
@Command(
    name = "append",
    description = "Append each line of standard input as a record, and print its offset.")
public final class AppendCommand implements Callable<Integer> {
  /** A block has the lines of one read of the input, so this bounds the bytes in flight. */
  private static final int MAX_PENDING_BLOCK_COUNT = 64;

  private sealed interface InputEvent {
    record BlockSent(AppendResult[] results, CountDownLatch pendingResults) implements InputEvent {}

    record Ended() implements InputEvent {}

    record Failed(Exception cause) implements InputEvent {}
  }

  private final BlockingQueue<InputEvent> events =
      new ArrayBlockingQueue<>(MAX_PENDING_BLOCK_COUNT);

  @Mixin private final PartitionOptions target = new PartitionOptions();

  @Option(names = "--json", description = "Print {\"offsets\": [...]}.")
  private boolean json;

  @Override
  public Integer call() throws Exception {
    try (FlotillaClient client = target.createClient()) {
      Partition partition = target.findPartition(client);
      Producer producer = client.createProducer();
      Thread.ofPlatform().daemon().start(() -> sendInput(producer, partition));
      try (var output = new ItemWriter(json ? "offsets" : null)) {
        printOffsets(output);
      }
    }
    return ExitCode.OK;
  }

  private void sendInput(Producer producer, Partition partition) {
    var lines = new LineReader(System.in, Producer.MAX_VALUE_BYTES);
    try {
      try {
        for (List<byte[]> block = lines.readBlock(); !block.isEmpty(); block = lines.readBlock()) {
          events.put(sendBlock(producer, partition, block));
        }
        events.put(new InputEvent.Ended());
      } catch (IOException | RuntimeException e) {
        events.put(new InputEvent.Failed(e));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The threads meet once per block: a handoff per line would cost more than the append. */
  private static InputEvent sendBlock(Producer producer, Partition partition, List<byte[]> lines) {
    var results = new AppendResult[lines.size()];
    var pendingResults = new CountDownLatch(results.length);
    for (int index = 0; index < results.length; index++) {
      int lineIndex = index;
      producer.append(
          partition,
          lines.get(index),
          result -> {
            results[lineIndex] = result;
            pendingResults.countDown();
          });
    }
    return new InputEvent.BlockSent(results, pendingResults);
  }

  private void printOffsets(ItemWriter output) throws Exception {
    long lineNumber = 1;
    while (true) {
      if (events.isEmpty()) {
        output.flushItems();
      }
      switch (events.take()) {
        case InputEvent.BlockSent(AppendResult[] results, CountDownLatch pendingResults) -> {
          if (pendingResults.getCount() > 0) {
            output.flushItems();
          }
          pendingResults.await();
          for (AppendResult result : results) {
            output.writeItem(Long.toString(getOffset(result, lineNumber++)).getBytes(UTF_8));
          }
        }
        case InputEvent.Ended _ -> {
          return;
        }
        case InputEvent.Failed(Exception cause) -> throw cause;
      }
    }
  }

  private static long getOffset(AppendResult result, long lineNumber) {
    return switch (result) {
      case AppendResult.Acknowledged(long offset) -> offset;
      case AppendResult.Refused(String reason) -> throw createError(lineNumber, "is not", reason);
      case AppendResult.OutcomeUnknown(String reason) ->
          throw createError(lineNumber, "may or may not be", reason);
    };
  }

  private static CommandException createError(long lineNumber, String outcome, String reason) {
    return new CommandException(
        "line %d %s stored: %s%nThe earlier lines are stored. Later lines may be too; check with 'flotilla read'."
            .formatted(lineNumber, outcome, reason));
  }
}
