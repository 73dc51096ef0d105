package io.flotilla.catalog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurvivingHistoryTest {
  private static final int PARTITION_ID = 1;
  private static final int OWNER_GROUP_ID = 1;
  private static final int HOLDER_GROUP_ID = 2;
  private static final long REPLAY_BRANCH_ID = 7;
  private static final int COMMITTED_EPOCH = 2;

  /** Whole segments with one record per batch and one leader epoch per segment. */
  private record StoredSegments(Map<SegmentId, Integer> leaderEpochs)
      implements SurvivingHistory.VoterSegments {
    @Override
    public @Nullable SegmentInfo findPrefix(Recovery.SegmentQuery query) {
      SegmentId id = query.segment().id();
      if (!leaderEpochs.containsKey(id)) {
        return null;
      }
      return requiresScan(query)
          ? createSegment(id.branchId(), id.baseOffset(), query.maxEndOffset())
          : query.segment();
    }

    @Override
    public @Nullable Integer findLastLeaderEpoch(Recovery.SegmentQuery query) {
      return requiresScan(query) ? leaderEpochs.get(query.segment().id()) : null;
    }

    @Override
    public List<Member> listSurveyedVoters(int groupId) {
      return List.of();
    }

    private static boolean requiresScan(Recovery.SegmentQuery query) {
      return query.segment().endOffset() > query.maxEndOffset();
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "12, 1", "10, 2", "12, 2"})
  void continuesWholeCommittedSegmentWithReplayOnlyIfEpochsMatch(
      long replayRollOffset, int replayEpoch) {
    SegmentInfo copied = createSegment(0, 0, 10);
    SegmentInfo lost = createSegment(0, 10, 20);
    SegmentInfo replayHead = createSegment(REPLAY_BRANCH_ID, 4, replayRollOffset);
    SegmentInfo replayTail = createSegment(REPLAY_BRANCH_ID, replayRollOffset, 17);
    var stored =
        new StoredSegments(
            Map.of(
                copied.id(), COMMITTED_EPOCH,
                replayHead.id(), replayEpoch,
                replayTail.id(), replayEpoch));

    List<Recovery.Copy> history =
        new SurvivingHistory(PARTITION_ID, createHistory(replayHead, replayTail), stored)
            .repairHistory(OWNER_GROUP_ID, createHistory(copied, lost));

    assertThat(history.stream().flatMap(copy -> copy.segments().stream()))
        .containsExactlyElementsOf(
            replayEpoch == COMMITTED_EPOCH ? List.of(copied, replayTail) : List.of(copied));
  }

  @Test
  void keepsSegmentThatContainsStartOffset() {
    SegmentInfo deleted = createSegment(0, 0, 10);
    SegmentInfo partial = createSegment(0, 10, 20);
    var seal =
        new Recovery.Seal(
            PARTITION_ID,
            Integer.MAX_VALUE,
            /* startOffset= */ 15,
            /* endOffset= */ 20,
            COMMITTED_EPOCH);

    List<Recovery.Copy> history =
        new SurvivingHistory(
                PARTITION_ID, createHistory(deleted, partial), new StoredSegments(Map.of()))
            .assembleHistory(seal);

    assertThat(history.stream().flatMap(copy -> copy.segments().stream())).containsExactly(partial);
  }

  @Test
  void keepsLaterSegmentsOfReplayWhoseComparedBatchIsUnreadable() {
    SegmentInfo copied = createSegment(0, 0, 10);
    SegmentInfo unreadableHead = createSegment(REPLAY_BRANCH_ID, 4, 12);
    SegmentInfo replayTail = createSegment(REPLAY_BRANCH_ID, 12, 17);
    var stored =
        new StoredSegments(Map.of(copied.id(), COMMITTED_EPOCH, replayTail.id(), COMMITTED_EPOCH));

    List<Recovery.Copy> history =
        new SurvivingHistory(PARTITION_ID, createHistory(unreadableHead, replayTail), stored)
            .repairHistory(OWNER_GROUP_ID, createHistory(copied, createSegment(0, 10, 20)));

    assertThat(history.stream().flatMap(copy -> copy.segments().stream()))
        .containsExactly(copied, replayTail);
  }

  private static List<Recovery.Copy> createHistory(SegmentInfo... segments) {
    return List.of(new Recovery.Copy(PARTITION_ID, HOLDER_GROUP_ID, 1, List.of(segments)));
  }

  private static SegmentInfo createSegment(long branchId, long baseOffset, long endOffset) {
    return new SegmentInfo(
        new SegmentId(PARTITION_ID, baseOffset, branchId),
        endOffset,
        endOffset - baseOffset,
        0,
        0,
        0);
  }
}
