package io.flotilla.coordinator;

import java.util.List;

/**
 * Removes the unused groups of one loaded partition. A group's idle time is the duration in its
 * header at the load or its last activity, plus what the age clock has measured since. So it is
 * never too long, whatever the wall clocks show.
 */
final class GroupExpiry {
  /** How often the idle time is stored within the retention. A new coordinator loses one step. */
  private static final int IDLE_TIME_WRITE_COUNT = 720;

  private final CoordinatorContext context;
  private final GroupStore store;

  GroupExpiry(CoordinatorContext context, GroupStore store) {
    this.context = context;
    this.store = store;
  }

  /** Removes the empty groups that have no offsets or have outlived their retention. */
  void expireGroups() {
    long retentionMillis = context.limits().retention().toMillis();
    for (StoredGroup group : List.copyOf(store.getTable().getGroups())) {
      if (!group.isEmpty()) {
        continue;
      }
      long idleMillis = measureIdleMillis(group);
      if (group.getOffsets().isEmpty() || idleMillis >= retentionMillis) {
        removeGroup(group);
        continue;
      }
      GroupRecord.Header header = group.getHeader();
      if (idleMillis - header.idleMillis() > retentionMillis / IDLE_TIME_WRITE_COUNT) {
        store.writeRecord(
            new GroupRecord.Header(
                header.summary(),
                header.lastActiveMillis(),
                idleMillis,
                header.partitionIdLimit()));
      }
    }
  }

  private long measureIdleMillis(StoredGroup group) {
    return group.measureIdleMillis(context.ageClock());
  }

  private void removeGroup(StoredGroup group) {
    store.writeRecord(new GroupRecord.GroupRemoval(group.getSummary().groupId()));
  }
}
