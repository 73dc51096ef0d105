package io.flotilla.kafka.protocol;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.jspecify.annotations.Nullable;

/**
 * The served APIs and their versions. All nodes must advertise the same ranges, because some
 * clients apply the ranges of the first node to every other.
 */
public enum Api {
  /** librdkafka enables gzip, snappy and lz4 only if version 0 is advertised. */
  PRODUCE(ApiKeys.PRODUCE, 0, 3, 11),
  FETCH(ApiKeys.FETCH, 4, 16),
  LIST_OFFSETS(ApiKeys.LIST_OFFSETS, 1, 7),
  METADATA(ApiKeys.METADATA, 0, 13),
  FIND_COORDINATOR(ApiKeys.FIND_COORDINATOR, 0, 4),
  JOIN_GROUP(ApiKeys.JOIN_GROUP, 0, 9),
  SYNC_GROUP(ApiKeys.SYNC_GROUP, 0, 5),
  HEARTBEAT(ApiKeys.HEARTBEAT, 0, 4),
  LEAVE_GROUP(ApiKeys.LEAVE_GROUP, 0, 5),
  OFFSET_COMMIT(ApiKeys.OFFSET_COMMIT, 1, 8),
  OFFSET_FETCH(ApiKeys.OFFSET_FETCH, 1, 8),
  OFFSET_DELETE(ApiKeys.OFFSET_DELETE, 0, 0),
  LIST_GROUPS(ApiKeys.LIST_GROUPS, 0, 5),
  DESCRIBE_GROUPS(ApiKeys.DESCRIBE_GROUPS, 0, 6),
  DELETE_GROUPS(ApiKeys.DELETE_GROUPS, 0, 2),
  SASL_HANDSHAKE(ApiKeys.SASL_HANDSHAKE, 0, 1),
  SASL_AUTHENTICATE(ApiKeys.SASL_AUTHENTICATE, 0, 2),
  API_VERSIONS(ApiKeys.API_VERSIONS, 0, 4),
  CREATE_TOPICS(ApiKeys.CREATE_TOPICS, 2, 7),
  INIT_PRODUCER_ID(ApiKeys.INIT_PRODUCER_ID, 0, 4),
  OFFSET_FOR_LEADER_EPOCH(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 4),
  DELETE_TOPICS(ApiKeys.DELETE_TOPICS, 1, 6),
  DELETE_RECORDS(ApiKeys.DELETE_RECORDS, 0, 2),
  CREATE_PARTITIONS(ApiKeys.CREATE_PARTITIONS, 0, 3),
  ALTER_CONFIGS(ApiKeys.ALTER_CONFIGS, 0, 2),
  INCREMENTAL_ALTER_CONFIGS(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1),
  DESCRIBE_LOG_DIRS(ApiKeys.DESCRIBE_LOG_DIRS, 1, 4),
  DESCRIBE_CONFIGS(ApiKeys.DESCRIBE_CONFIGS, 1, 4),
  DESCRIBE_CLUSTER(ApiKeys.DESCRIBE_CLUSTER, 0, 2),
  DESCRIBE_CLIENT_QUOTAS(ApiKeys.DESCRIBE_CLIENT_QUOTAS, 0, 1),
  ALTER_CLIENT_QUOTAS(ApiKeys.ALTER_CLIENT_QUOTAS, 0, 1),
  DESCRIBE_ACLS(ApiKeys.DESCRIBE_ACLS, 1, 3),
  CREATE_ACLS(ApiKeys.CREATE_ACLS, 1, 3),
  DELETE_ACLS(ApiKeys.DELETE_ACLS, 1, 3),
  DESCRIBE_USER_SCRAM_CREDENTIALS(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, 0, 0),
  ALTER_USER_SCRAM_CREDENTIALS(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, 0, 0),
  /**
   * Carries the requests of backups and restores. No Kafka client uses its key, which is not
   * advertised.
   */
  BACKUP(ApiKeys.ENVELOPE, 0, 0);

  private static final Api[] ALL = values();

  private final ApiKeys key;
  private final short minAdvertisedVersion;
  private final short minVersion;
  private final short maxVersion;

  Api(ApiKeys key, int minVersion, int maxVersion) {
    this(key, minVersion, minVersion, maxVersion);
  }

  Api(ApiKeys key, int minAdvertisedVersion, int minVersion, int maxVersion) {
    this.key = key;
    this.minAdvertisedVersion = (short) minAdvertisedVersion;
    this.minVersion = (short) minVersion;
    this.maxVersion = (short) maxVersion;
  }

  public static @Nullable Api findByKey(short apiKey) {
    for (Api api : ALL) {
      if (api.key.id == apiKey) {
        return api;
      }
    }
    return null;
  }

  public short getKey() {
    return key.id;
  }

  public short getMinAdvertisedVersion() {
    return minAdvertisedVersion;
  }

  public short getMaxVersion() {
    return maxVersion;
  }

  public boolean isServed(short version) {
    return version >= minVersion && version <= maxVersion;
  }

  /** Returns whether {@code version} has compact lengths and tagged fields. */
  public boolean isFlexible(short version) {
    return key.requestHeaderVersion(version) >= 2;
  }

  /** Differs from {@link #isFlexible} for ApiVersions, whose response header never changes. */
  public boolean hasFlexibleResponseHeader(short version) {
    return key.responseHeaderVersion(version) >= 1;
  }

  /** Returns whether clients send it before they are authenticated. */
  public boolean isHandshake() {
    return this == API_VERSIONS || this == SASL_HANDSHAKE || this == SASL_AUTHENTICATE;
  }

  /** Returns whether the first field of the response is {@code throttle_time_ms}. */
  public boolean startsWithThrottleTime(short version) {
    if (isHandshake()) {
      return false;
    }
    BoundField[] fields = key.messageType.responseSchemas()[version].fields();
    return fields.length > 0 && fields[0].def.name.equals("throttle_time_ms");
  }
}
