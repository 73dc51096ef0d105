package io.flotilla.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.simulated.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads a group of which a gap in the log has removed some records. */
final class IncompleteGroupTest {
  private static final String GROUP_ID = "consumers";

  @Test
  void membersWithoutHeaderAreRemoved() {
    var profile = new MemberProfile("client", "", 10_000, 10_000, List.of());

    assertGroupLoadsEmpty(
        new GroupRecord.Member(GROUP_ID, new MemberIdentity("member", null), profile, new byte[0]));
  }

  @Test
  void stableGroupWithoutMembersBecomesEmpty() {
    var summary = new GroupSummary(GROUP_ID, GroupPhase.STABLE, 3, "consumer", "range", "member");

    assertGroupLoadsEmpty(new GroupRecord.Header(summary, /* lastActiveMillis= */ 0));
  }

  private static void assertGroupLoadsEmpty(GroupRecord survivingRecord) {
    var table = new GroupTable();
    table.applyRecord(survivingRecord);
    var scheduler = new Simulation(1).createMachine("node:9440").startProcess().getScheduler();
    var context =
        new CoordinatorContext(
            1, scheduler, null, null, null, null, null, null, null, CoordinatorLimits.DEFAULT);
    var store =
        new GroupStore(
            context,
            new CoordinatorMemory(Long.MAX_VALUE),
            0,
            new LogLoader.LoadedLog(table, 0, 0, 0),
            /* unresolvedOffset= */ -1,
            () -> {});

    var _ = new MemberRequests(context, store);

    assertThat(table.findGroup(GROUP_ID).getMembers()).isEmpty();
    assertThat(table.findGroup(GROUP_ID).getSummary().phase()).isEqualTo(GroupPhase.EMPTY);
  }
}
