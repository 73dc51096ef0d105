package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.PartitionStatus;
import io.flotilla.catalog.admin.AdminResponse.TopicDeleted;
import io.flotilla.catalog.admin.AdminResponse.TopicDescription;
import io.flotilla.catalog.admin.AdminResponse.TopicList;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicSetting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla topic}. */
@Command(name = "topic", description = "Create, alter, extend, delete, list and describe topics.")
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
      @Mixin RetentionOptions retention,
      @Mixin TopicSettingOptions settingOptions,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    CommandException.checkRange("--partitions", partitionCount, 1, Integer.MAX_VALUE);
    var request =
        new AdminRequest.CreateTopics(
            UUID.randomUUID().toString(),
            names,
            partitionCount,
            Objects.requireNonNullElse(retention.maxAgeMillis, Retention.UNLIMITED),
            Objects.requireNonNullElse(retention.maxBytes, Retention.UNLIMITED),
            settingOptions.collectSettings());
    printTopics(admin.createConnection().execute(request, TopicList.class), output);
  }

  @Command(
      name = "alter",
      description = "Change a topic's retention or settings. What is not given stays as it is.")
  void alterTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin RetentionOptions retention,
      @Mixin TopicSettingOptions settingOptions,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    Map<String, String> settings = settingOptions.collectSettings();
    if (retention.maxAgeMillis == null && retention.maxBytes == null && settings.isEmpty()) {
      throw CommandException.createUsageError(
          "give --retention, --retention-bytes, --cleanup-policy, --protect, --unprotect or --setting");
    }
    String cleanupPolicy = settings.get(TopicSetting.CLEANUP_POLICY.getKey());
    if (cleanupPolicy != null) {
      confirmation.requireExplicitConfirmation(
          "The records of topic '%s' that the cleanup policy %s and the limits do not keep will be deleted."
              .formatted(name, cleanupPolicy));
    } else if (retention.hasLimit()) {
      confirmation.requireExplicitConfirmation(
          "The records of topic '%s' beyond these limits will be deleted.".formatted(name));
    }
    TopicDescription topic =
        admin
            .createConnection()
            .execute(
                new AdminRequest.AlterTopic(
                    name, retention.maxAgeMillis, retention.maxBytes, settings),
                TopicDescription.class);
    output.printResult(topic, formatRetention(topic));
  }

  @Command(
      name = "extend",
      description = "Add partitions to a topic. Clients then map keys to other partitions.")
  void extendTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              required = true,
              description = "The total partition count.")
          int partitionCount,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    printTopics(
        admin
            .createConnection()
            .execute(new AdminRequest.ExtendTopic(name, partitionCount), TopicList.class),
        output);
  }

  @Command(name = "delete", description = "Delete a topic and all its records.")
  void deleteTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    AdminConnection connection = admin.createConnection();
    TopicDescription topic =
        connection.execute(new AdminRequest.DescribeTopic(name), TopicDescription.class);
    confirmation.requireExplicitConfirmation(
        "Topic '%s' and all records of its %d partitions will be deleted."
            .formatted(name, topic.partitions().size()));
    output.printResult(
        connection.execute(new AdminRequest.DeleteTopic(name, topic.topicId()), TopicDeleted.class),
        "Deleted topic " + name);
  }

  @Command(name = "list", description = "List the topics.")
  void listTopics(@Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    printTopics(
        admin.createConnection().execute(new AdminRequest.ListTopics(), TopicList.class), output);
  }

  @Command(
      name = "describe",
      description = "Show the retention, and the owner and the offsets of each partition.")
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
    output.printResult(topic, formatRetention(topic) + "\n" + table);
  }

  private static String formatRetention(TopicDescription topic) {
    // A node of release 0.3 sends no settings.
    Map<String, String> settings = Objects.requireNonNullElse(topic.settings(), Map.of());
    return "Topic %s: retention %s, retention-bytes %s%s"
        .formatted(
            topic.name(),
            RetentionOptions.AGE.formatLimit(topic.retentionMs()),
            RetentionOptions.SIZE.formatLimit(topic.retentionBytes()),
            settings.entrySet().stream()
                .map(setting -> ", " + setting)
                .collect(Collectors.joining()));
  }

  private static void printTopics(TopicList topics, OutputOptions output) {
    var table = new Table().addRow("TOPIC", "PARTITIONS");
    topics.topics().forEach(topic -> table.addRow(topic.name(), topic.partitionCount()));
    output.printResult(topics, table);
  }
}
