package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.PartitionStatus;
import io.flotilla.catalog.admin.AdminResponse.TopicDescription;
import io.flotilla.catalog.admin.AdminResponse.TopicList;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla topic}. */
@Command(name = "topic", description = "Create, list and describe topics.")
public final class TopicCommand {
  @Command(name = "create", description = "Create topics: all of them, or none.")
  void createTopics(
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              defaultValue = "1",
              description = "Partitions of each topic (default: 1).")
          int partitionCount,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    CommandException.checkRange("--partitions", partitionCount, 1, Integer.MAX_VALUE);
    var request =
        new AdminRequest.CreateTopics(UUID.randomUUID().toString(), names, partitionCount);
    printTopics(admin.createConnection().execute(request, TopicList.class), output);
  }

  @Command(name = "list", description = "List the topics.")
  void listTopics(@Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    printTopics(
        admin.createConnection().execute(new AdminRequest.ListTopics(), TopicList.class), output);
  }

  @Command(name = "describe", description = "Show the owner and the offsets of each partition.")
  void describeTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    TopicDescription topic =
        admin
            .createConnection()
            .execute(new AdminRequest.DescribeTopic(name), TopicDescription.class);
    var table = new Table().addRow("INDEX", "GROUP", "LEADER", "START_OFFSET", "END_OFFSET");
    for (PartitionStatus partition : topic.partitions()) {
      table.addRow(
          partition.index(),
          partition.group(),
          partition.leader(),
          partition.startOffset(),
          partition.endOffset());
    }
    output.printResult(topic, table);
  }

  private static void printTopics(TopicList topics, OutputOptions output) {
    var table = new Table().addRow("TOPIC", "PARTITIONS");
    topics.topics().forEach(topic -> table.addRow(topic.name(), topic.partitionCount()));
    output.printResult(topics, table);
  }
}
