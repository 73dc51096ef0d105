package io.flotilla.common.quota;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The clients that a quota applies to: a user, a client ID, both, or an address. Each component is
 * a name, {@link #ABSENT} or {@link #DEFAULT}.
 */
public record QuotaEntity(String user, String clientId, String address) {
  /** All values of the component share the quota. */
  public static final String ABSENT = "";

  /** Each value that has no quota of its own gets a separate one. */
  public static final String DEFAULT = "*";

  /** As a node formats the address of a client, without leading zeros and abbreviations. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "((25[0-5]|(2[0-4]|1\\d|[1-9])?\\d)(\\.(?!$)|$)){4}|((0|[1-9a-f][0-9a-f]{0,3})(:(?!$)|$)){8}");

  /** Returns the entities of users and client IDs that match, in Kafka's order of precedence. */
  public static List<QuotaEntity> listNamedEntities(ClientIdentity client) {
    List<QuotaEntity> entities = new ArrayList<>();
    for (String user : List.of(client.user(), DEFAULT, ABSENT)) {
      for (String clientId : List.of(client.clientId(), DEFAULT, ABSENT)) {
        entities.add(new QuotaEntity(user, clientId, ABSENT));
      }
    }
    return entities;
  }

  public static List<QuotaEntity> listAddressEntities(ClientIdentity client) {
    return List.of(
        new QuotaEntity(ABSENT, ABSENT, client.address()),
        new QuotaEntity(ABSENT, ABSENT, DEFAULT));
  }

  /** Returns why no quota can have this entity, or null. */
  public @Nullable String findError() {
    if (user.isEmpty() && clientId.isEmpty()) {
      return address.isEmpty()
          ? "A quota needs a user, a client ID or an address"
          : findAddressError();
    }
    if (!address.isEmpty()) {
      return "The address '%s' cannot be combined with a user or a client ID".formatted(address);
    }
    int nameBytes = Math.max(user.getBytes(UTF_8).length, clientId.getBytes(UTF_8).length);
    return nameBytes > ClientIdentity.MAX_CLIENT_ID_BYTES
        ? "A user or client ID has at most %d bytes, but has %d"
            .formatted(ClientIdentity.MAX_CLIENT_ID_BYTES, nameBytes)
        : null;
  }

  private @Nullable String findAddressError() {
    return address.equals(DEFAULT) || ADDRESS.matcher(address).matches()
        ? null
        : "address must be an IP address such as 192.0.2.1 or 2001:db8:0:0:0:0:0:1, but is '%s'"
            .formatted(address);
  }
}
