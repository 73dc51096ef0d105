package io.flotilla.kafka.quota;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.quota.QuotaEntity;
import io.flotilla.common.quota.QuotaKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The quotas of the cluster, and this node's token buckets for them. Thread-safe. */
public final class QuotaTable {
  /** {@code owner} has the client's values for the components that the quota's entity has. */
  record BucketId(Quota quota, ClientIdentity owner) {}

  private record SharedBucket(TokenBucket bucket, int referenceCount) {}

  private final Supplier<List<Quota>> source;
  private final Map<BucketId, SharedBucket> buckets = new HashMap<>();
  private List<Quota> quotas = List.of();
  private Map<Map.Entry<QuotaEntity, QuotaKey>, Quota> quotasByEntity = Map.of();
  private int version;

  /** {@code source} returns the same instance until the quotas can have changed. */
  public QuotaTable(Supplier<List<Quota>> source) {
    this.source = source;
  }

  /** Reads the source, and returns a number that changes with the quotas. */
  public int refreshQuotas() {
    return replaceQuotas(source.get());
  }

  private synchronized int replaceQuotas(List<Quota> current) {
    if (!current.equals(quotas)) {
      version++;
      quotasByEntity =
          current.stream()
              .collect(Collectors.toMap(quota -> Map.entry(quota.entity(), quota.key()), q -> q));
    }
    quotas = current;
    return version;
  }

  /** Returns the limits of {@code client}, which the caller must close. */
  public synchronized ClientQuotas openQuotas(ClientIdentity client, long nowNanos) {
    if (quotas.isEmpty()) {
      return ClientQuotas.UNLIMITED;
    }
    List<BucketId> ids = new ArrayList<>();
    for (List<QuotaEntity> entities :
        List.of(QuotaEntity.listNamedEntities(client), QuotaEntity.listAddressEntities(client))) {
      for (QuotaKey key : QuotaKey.values()) {
        entities.stream()
            .map(entity -> Map.entry(entity, key))
            .filter(quotasByEntity::containsKey)
            .map(quotasByEntity::get)
            .findFirst()
            .ifPresent(quota -> ids.add(new BucketId(quota, getOwner(quota.entity(), client))));
      }
    }
    Map<QuotaKey, List<TokenBucket>> bucketsByKey = new EnumMap<>(QuotaKey.class);
    for (BucketId id : ids) {
      bucketsByKey
          .computeIfAbsent(id.quota.key(), _ -> new ArrayList<>())
          .add(retainBucket(id, nowNanos));
    }
    return ids.isEmpty()
        ? ClientQuotas.UNLIMITED
        : new ClientQuotas(bucketsByKey, () -> releaseBuckets(ids));
  }

  private static ClientIdentity getOwner(QuotaEntity entity, ClientIdentity client) {
    return new ClientIdentity(
        entity.user().isEmpty() ? "" : client.user(),
        entity.clientId().isEmpty() ? "" : client.clientId(),
        entity.address().isEmpty() ? "" : client.address());
  }

  private TokenBucket retainBucket(BucketId id, long nowNanos) {
    // One percent of a thread is 10 ms per second, counted in nanoseconds.
    double rate = id.quota.value() * (id.quota.key() == QuotaKey.REQUEST_PERCENTAGE ? 1e7 : 1);
    return buckets.merge(
            id,
            new SharedBucket(new TokenBucket(rate, nowNanos), 1),
            (old, _) -> new SharedBucket(old.bucket, old.referenceCount + 1))
        .bucket;
  }

  private synchronized void releaseBuckets(List<BucketId> ids) {
    for (BucketId id : ids) {
      buckets.computeIfPresent(
          id,
          (_, old) ->
              old.referenceCount == 1
                  ? null
                  : new SharedBucket(old.bucket, old.referenceCount - 1));
    }
  }
}
