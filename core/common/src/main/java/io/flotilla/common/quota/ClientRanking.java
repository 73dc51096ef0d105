package io.flotilla.common.quota;

import static java.util.stream.Collectors.toMap;

import io.flotilla.schema.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds up the usage of the clients with equal {@code fields}, and selects the highest sums. */
public record ClientRanking(List<Field> fields, Order order, int limit) {
  /** A component of {@link ClientIdentity}. */
  public enum Field {
    @Tag(5710)
    USER,
    @Tag(5711)
    CLIENT_ID,
    @Tag(5712)
    ADDRESS
  }

  /** What the clients are sorted by. */
  public enum Order {
    /** Produced and fetched bytes together. */
    @Tag(5715)
    BYTES,
    @Tag(5716)
    REQUESTS,
    @Tag(5717)
    CONNECTIONS
  }

  private static final Comparator<ClientIdentity> IDENTITY_ORDER =
      Comparator.comparing(ClientIdentity::user)
          .thenComparing(ClientIdentity::clientId)
          .thenComparing(ClientIdentity::address);

  /** In the result, the other components of each identity are empty. */
  public List<ClientUsage> rankClients(Stream<ClientUsage> clients) {
    return clients
        .map(usage -> usage.withClient(selectFields(usage.client())))
        .collect(
            toMap(
                ClientUsage::client,
                usage -> usage,
                ClientUsage::addUsage,
                () -> new TreeMap<>(IDENTITY_ORDER)))
        .values()
        .stream()
        .sorted(Comparator.comparingDouble(this::getSortValue).reversed())
        .limit(limit)
        .toList();
  }

  private ClientIdentity selectFields(ClientIdentity client) {
    return new ClientIdentity(
        fields.contains(Field.USER) ? client.user() : "",
        fields.contains(Field.CLIENT_ID) ? client.clientId() : "",
        fields.contains(Field.ADDRESS) ? client.address() : "");
  }

  private double getSortValue(ClientUsage usage) {
    return switch (order) {
      case BYTES -> usage.producedBytesPerSecond() + usage.fetchedBytesPerSecond();
      case REQUESTS -> usage.requestsPerSecond();
      case CONNECTIONS -> usage.connectionCount();
    };
  }
}
