package io.flotilla.common.consumer;

/** The internal topic that stores consumer groups. Only their coordinators write to it. */
public final class OffsetsTopic {
  public static final String NAME = "__consumer_offsets";

  /** Part of the storage format, because it decides which partition stores a consumer group. */
  public static final int PARTITION_COUNT = 16;

  public static final int MAX_GROUP_ID_CHARACTERS = 255;

  /** Explains why a request that would modify the topic is refused. */
  public static final String READ_ONLY_MESSAGE =
      "Topic '" + NAME + "' stores the consumer groups and is read-only; use another topic";

  private OffsetsTopic() {}

  public static boolean isValidGroupId(String groupId) {
    return !groupId.isEmpty() && groupId.length() <= MAX_GROUP_ID_CHARACTERS;
  }

  public static int getPartitionIndex(String groupId) {
    return Math.floorMod(groupId.hashCode(), PARTITION_COUNT);
  }
}
