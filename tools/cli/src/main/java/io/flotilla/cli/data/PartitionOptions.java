package io.flotilla.cli.data;

import io.flotilla.bench.CredentialFlags;
import io.flotilla.cli.console.CommandException;
import io.flotilla.client.ClientException;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A partition, and how to reach its cluster. */
final class PartitionOptions {
  private static final Pattern PARTITION_PATTERN = Pattern.compile("([^:]+)(?::(\\d{1,9}))?");

  @Parameters(
      paramLabel = "PARTITION",
      description = "TOPIC:INDEX, or TOPIC if it has one partition.")
  private String name = "";

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:FLOTILLA_BOOTSTRAP:-127.0.0.1:9092}",
      description = "Kafka ports of any nodes (default: FLOTILLA_BOOTSTRAP, or 127.0.0.1:9092).")
  private String bootstrapServers = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to retry without progress (default: 30s).")
  private Duration timeout = Duration.ofSeconds(30);

  @Mixin private final CredentialFlags credentialFlags = new CredentialFlags();

  FlotillaClient createClient() {
    try {
      return new FlotillaClient(
          ClientOptions.createDefault(bootstrapServers)
              .withCredentials(credentialFlags.createCredentials())
              .withOperationTimeout(timeout));
    } catch (IllegalArgumentException e) {
      throw CommandException.createUsageError(String.valueOf(e.getMessage()));
    }
  }

  Partition findPartition(FlotillaClient client) {
    Matcher matcher = PARTITION_PATTERN.matcher(name);
    if (!matcher.matches()) {
      throw CommandException.createUsageError(
          "PARTITION must be TOPIC or TOPIC:INDEX, but is '%s'".formatted(name));
    }
    String topic = matcher.group(1);
    List<Partition> partitions = ClientException.awaitResult(client.listPartitions(List.of(topic)));
    boolean hasIndex = matcher.group(2) != null;
    int index = hasIndex ? Integer.parseInt(matcher.group(2)) : 0;
    if (hasIndex ? index >= partitions.size() : partitions.size() != 1) {
      throw new CommandException(
          "'%s' does not name one partition: topic %s has %s:0 to %s:%d"
              .formatted(name, topic, topic, topic, partitions.size() - 1));
    }
    return partitions.get(index);
  }
}
