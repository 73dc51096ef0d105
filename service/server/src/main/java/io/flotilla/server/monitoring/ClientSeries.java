package io.flotilla.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.kafka.KafkaServer;
import io.flotilla.security.NodeTls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The series about a node's connections, its certificate and the consumer groups that it
 * coordinates.
 */
final class ClientSeries {
  private static final int MAX_GROUP_COUNT = 1000;

  /** The label of the sum of the groups beyond {@link #MAX_GROUP_COUNT}. */
  private static final String OTHER_GROUPS = "";

  private ClientSeries() {}

  static void addConnections(Exposition output, KafkaServer server, @Nullable NodeTls tls) {
    output.addGauge(
        "client_connections", "Open connections of the Kafka port.", server.getConnectionCount());
    output.addGauge(
        "client_connections_max",
        "The value of --max-connections.",
        server.getMaxConnectionCount());
    output.addGauge(
        "certificate_expiry_time_seconds",
        "Unix time at which the node's certificate expires; infinite without TLS.",
        tls == null
            ? Double.POSITIVE_INFINITY
            : tls.getCertificate().getNotAfter().toInstant().getEpochSecond());
  }

  /** {@code rows} has one row for each group. Omits those of which a lag is unknown. */
  static void addLags(Exposition output, List<ConsumerLag> rows) {
    Map<String, Long> lagsByGroup = new HashMap<>();
    rows.stream()
        .filter(row -> row.lag() != null)
        .forEach(row -> lagsByGroup.put(row.group(), requireNonNull(row.lag())));
    Map<String, Long> lagsByLabel = new HashMap<>(Map.of(OTHER_GROUPS, 0L));
    lagsByGroup.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(
            entry ->
                lagsByLabel.merge(
                    lagsByLabel.size() > MAX_GROUP_COUNT ? OTHER_GROUPS : entry.getKey(),
                    entry.getValue(),
                    Long::sum));
    lagsByLabel.forEach(
        (group, lag) ->
            output.addGauge(
                "consumer_lag_records",
                "Offsets between a consumer group's commits and the ends of its partitions.",
                lag,
                "consumer_group",
                group));
  }
}
