package io.flotilla.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.backup.ClusterClient;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Progress;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.common.log.Topic;
import io.flotilla.mirror.Mirror;
import io.flotilla.mirror.MirrorException;
import io.flotilla.mirror.MirrorReport;
import io.flotilla.mirror.SourceCluster;
import io.flotilla.mirror.TopicCoverage;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla mirror}. */
@Command(
    name = "mirror",
    description =
        "Follow a Kafka or Flotilla cluster at its offsets, with topics, settings and committed offsets. The topics are read-only until 'mirror promote'.")
public final class MirrorCommand implements Callable<Integer> {
  @Option(
      names = "--source",
      paramLabel = "HOST:PORT[,...]",
      description = "Kafka ports of the cluster to follow.")
  private @Nullable String sourceAddresses;

  @Option(
      names = "--source-config",
      paramLabel = "FILE",
      description = "Properties of a Kafka client for the source, such as those for TLS and SCRAM.")
  private @Nullable Path sourceConfig;

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      arity = "1..*",
      description = "Only these topics (default: all, also later ones).")
  private Set<String> topicNames = new LinkedHashSet<>();

  @Option(
      names = "--once",
      description = "Exit when the target has all that the source had at the start.")
  private boolean once;

  @Option(
      names = "--report-interval",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "How often the lag is printed without --once (default: 5s).")
  private Duration reportInterval = Duration.ZERO;

  @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  private long printedAtMillis;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sourceAddresses == null) {
      throw CommandException.createUsageError(
          "--source is missing; name Kafka ports of the cluster to follow");
    }
    MirrorReport report;
    try (var progress = new Progress();
        EnvelopeClient client = admin.createEnvelopeClient()) {
      SourceCluster source = createSource(sourceAddresses, sourceConfig, once);
      report =
          new Mirror(
                  source,
                  createTarget(admin, client),
                  topicNames,
                  once,
                  MirrorCommand::printWarning)
              .runMirror(
                  once ? current -> progress.showStatus(formatLag(current)) : this::printReport);
    } catch (MirrorException e) {
      throw new CommandException(e.getMessage() + ".", e);
    }
    output.printLine(
        report,
        once
            ? "Caught up: %d topics, %d partitions and %d consumer groups. Copied %s in %s.%nThe topics are read-only until 'flotilla mirror promote'."
                .formatted(
                    report.topicCount(),
                    report.partitionCount(),
                    report.consumerGroupCount(),
                    Formats.formatBytes(report.copiedBytes()),
                    Formats.formatMillis(report.durationMs()))
            : "The topics were promoted, so the mirror has ended.");
    return ExitCode.OK;
  }

  @Command(
      name = "promote",
      description =
          "Fence the mirror, and make its topics writable. Without --source, their offsets continue after a gap.")
  void promoteTopics(
      @Option(
              names = "--topic",
              paramLabel = "NAME",
              arity = "1..*",
              description = "Only these topics (default: all mirrored ones).")
          @Nullable List<String> promotedNames,
      @Option(
              names = "--source",
              paramLabel = "HOST:PORT[,...]",
              description =
                  "Kafka ports of the source, whose producers are stopped. Copies the last records, and leaves no gap.")
          @Nullable String drainedAddresses,
      @Option(
              names = "--source-config",
              paramLabel = "FILE",
              description = "Properties of a Kafka client for the source.")
          @Nullable Path drainedConfig,
      @Mixin ConfirmationOptions promoteConfirmation,
      @Mixin AdminOptions promoteAdmin,
      @Mixin OutputOptions promoteOutput)
      throws IOException, InterruptedException {
    // Picocli would give these to the parent command, and all topics would be promoted.
    if (sourceAddresses != null || sourceConfig != null || !topicNames.isEmpty() || once) {
      throw CommandException.createUsageError(
          "'promote' must follow 'mirror' directly, and takes no --once");
    }
    if (drainedAddresses == null && drainedConfig != null) {
      throw CommandException.createUsageError("--source-config needs --source");
    }
    if (promoteConfirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "Records that the mirror has not copied yet will stay only in the source.");
    }
    List<String> names = requireNonNullElse(promotedNames, List.of());
    List<String> drainedNames =
        drainedAddresses == null
            ? List.of()
            : drainSource(drainedAddresses, drainedConfig, promoteAdmin, names);
    var promoted =
        promoteAdmin
            .createConnection()
            .execute(
                drainedNames.isEmpty()
                    ? new AdminRequest.PromoteTopics(names)
                    : new AdminRequest.PromoteDrainedTopics(names.isEmpty() ? drainedNames : names),
                AdminResponse.TopicList.class);
    promoteOutput.printResult(
        promoted,
        "Promoted %d topics. They take appends, and no mirror changes them any more."
            .formatted(promoted.topics().size()));
  }

  /** Copies the rest of the mirrored topics with {@code names}, or of all, and returns theirs. */
  private static List<String> drainSource(
      String addresses, @Nullable Path config, AdminOptions admin, List<String> names)
      throws IOException, InterruptedException {
    try (var progress = new Progress();
        EnvelopeClient client = admin.createEnvelopeClient()) {
      SourceCluster source = createSource(addresses, config, /* strict= */ true);
      ClusterClient target = createTarget(admin, client);
      List<Topic> topics = target.readCatalog().topics();
      List<String> mirroredNames =
          topics.stream()
              .filter(Topic::isMirrored)
              .map(Topic::name)
              .filter(name -> names.isEmpty() || names.contains(name))
              .toList();
      if (!mirroredNames.isEmpty()) {
        var mirror =
            new Mirror(
                source,
                target,
                Set.copyOf(mirroredNames),
                /* once= */ true,
                MirrorCommand::printWarning);
        mirror.runMirror(report -> progress.showStatus(formatLag(report)));
        mirror.checkSourceIsDrained();
      }
      // The catalog refuses a cluster without any copy, and names the likelier mistake.
      if (names.isEmpty()
          && topics.stream().anyMatch(topic -> topic.isMirrored() || topic.isPromoted())) {
        TopicCoverage.checkAllTopicsAreMirrored(source, topics);
      }
      return mirroredNames;
    } catch (MirrorException e) {
      throw new CommandException(e.getMessage() + ".", e);
    }
  }

  private static SourceCluster createSource(String addresses, @Nullable Path config, boolean strict)
      throws IOException {
    for (String address : addresses.split(",", -1)) {
      if (HostAndPort.parseAddress(address.strip()).isEmpty()) {
        throw CommandException.createUsageError(
            "--source must list addresses of the form HOST:PORT, but contains '%s'"
                .formatted(address));
      }
    }
    var properties = new Properties();
    if (config != null) {
      // A byte order mark would become a part of the first key, which would then be ignored.
      try {
        properties.load(new StringReader(Files.readString(config).replaceFirst("^\uFEFF", "")));
      } catch (CharacterCodingException _) {
        throw CommandException.createUsageError(
            "--source-config %s is not in UTF-8; convert it, as 'iconv -f ISO-8859-1 -t UTF-8' does"
                .formatted(config));
      }
    }
    return new SourceCluster(
        addresses,
        properties.stringPropertyNames().stream()
            .collect(Collectors.toMap(key -> key, properties::getProperty)),
        strict);
  }

  private static ClusterClient createTarget(AdminOptions admin, EnvelopeClient client)
      throws IOException, InterruptedException {
    return new ClusterClient(
        ClusterClient.createTransport(client),
        BackupEndpoints.listKafkaAddresses(admin.createConnection()));
  }

  private static void printWarning(String text) {
    System.err.println("warning: " + text + ".");
  }

  private void printReport(MirrorReport report) {
    if (report.durationMs() - printedAtMillis >= reportInterval.toMillis()) {
      printedAtMillis = report.durationMs();
      output.printLine(report, formatLag(report));
    }
  }

  private static String formatAge(@Nullable Long ageMillis) {
    return ageMillis == null ? "not caught up yet" : Formats.formatMillis(ageMillis);
  }

  private static String formatLag(MirrorReport report) {
    return "Lag: %d offsets, %s (%s); committed offsets: %s. %d partitions, %d consumer groups, %s copied at %s/s.%s"
        .formatted(
            report.lagOffsets(),
            formatAge(report.lagMs()),
            requireNonNullElse(report.slowestPartition(), "no partition"),
            formatAge(report.committedOffsetsLagMs()),
            report.partitionCount(),
            report.consumerGroupCount(),
            Formats.formatBytes(report.copiedBytes()),
            Formats.formatBytes(report.copiedBytes() * 1000 / Math.max(1, report.durationMs())),
            report.problem() == null ? "" : " Last retry: " + report.problem() + ".");
  }
}
