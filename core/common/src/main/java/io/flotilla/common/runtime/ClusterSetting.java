package io.flotilla.common.runtime;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.Locale;

/** A value that an operator changes for the whole cluster, without a restart. */
public enum ClusterSetting {
  @Tag(0x49ba3ba1)
  DEAD_NODE_DELAY(
      Unit.MILLISECONDS,
      15 * 60_000,
      1000,
      "How long a node is down or full before its replicas are replaced"),
  @Tag(4600)
  @Since(4)
  PRODUCER_EXPIRY(
      Unit.MILLISECONDS,
      15 * 60_000,
      1000,
      "How long an idempotent producer is idle before its state can expire to free memory"),
  /** The pacer finds the spare capacity by itself. See journal/decisions/copy-pipeline.md. */
  @Tag(0x815104f9)
  MAX_TRANSFER_RATE(
      Unit.BYTES_PER_SECOND,
      ClusterSetting.UNLIMITED,
      1024,
      "The highest rate at which a node copies history, in addition to the live append rate"),
  @Tag(0x00117e27)
  SLOW_DISK_THRESHOLD(
      Unit.MILLISECONDS, 25, 1, "The WAL write latency below which no node counts as degraded"),
  /**
   * Lets a majority serve after a reboot without {@code flotilla node confirm-disk}, although a
   * voter stays down. Off by default, because a voter that boots from a snapshot of its disk can
   * then lose acknowledged appends. Turn it on only where disks are never restored from block-level
   * snapshots. See journal/decisions/one-rule-after-a-reboot.md.
   */
  @Tag(4100)
  @Since(4)
  AUTO_CONFIRM_REBOOTS(
      Unit.BOOLEAN,
      0,
      0,
      "Whether a disk counts as current after a reboot. Unsafe with disk snapshots"),
  /**
   * Lets applications that rely on Kafka's auto.create.topics.enable run unchanged. Off by default,
   * because a misspelled name then takes records that nobody reads, and a running client revives a
   * deleted topic. Turn it on only for such applications. See journal/decisions/topic-settings.md.
   */
  @Tag(5800)
  @Since(4)
  AUTO_CREATE_TOPICS(
      Unit.BOOLEAN,
      0,
      0,
      "Whether a client's request for an unknown topic creates it, with one partition"),
  /**
   * Corrects lasting skew without an operator. Off by default, because a rebalance copies history
   * and undoes manual moves. Turn it on where the busy partitions change over time. See
   * journal/decisions/converging-balance.md.
   */
  @Tag(6400)
  @Since(4)
  AUTO_REBALANCE(
      Unit.BOOLEAN,
      0,
      0,
      "Whether the cluster rebalances by itself when the load of its groups stays uneven");

  /** Removes a limit, or turns off what a delay or threshold triggers. */
  public static final long UNLIMITED = -1;

  /** The unit of a value. */
  public enum Unit {
    @Tag(0x8f32e212)
    MILLISECONDS,
    @Tag(0x50f4da6a)
    BYTES_PER_SECOND,
    /** 0 or 1. */
    @Tag(4100)
    @Since(4)
    BOOLEAN
  }

  private final Unit unit;
  private final long defaultValue;
  private final long minValue;
  private final String description;

  ClusterSetting(Unit unit, long defaultValue, long minValue, String description) {
    this.unit = unit;
    this.defaultValue = defaultValue;
    this.minValue = minValue;
    this.description = description;
  }

  /** Returns the name that operators use. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean isAvailableAt(int formatVersion) {
    return (this != PRODUCER_EXPIRY
            && this != AUTO_CONFIRM_REBOOTS
            && this != AUTO_CREATE_TOPICS
            && this != AUTO_REBALANCE)
        || formatVersion >= 4;
  }

  public Unit getUnit() {
    return unit;
  }

  public long getDefaultValue() {
    return defaultValue;
  }

  public long getMinValue() {
    return minValue;
  }

  public String getDescription() {
    return description;
  }
}
