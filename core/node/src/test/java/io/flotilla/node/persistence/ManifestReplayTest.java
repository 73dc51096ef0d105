package io.flotilla.node.persistence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.wal.LostWritesException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ManifestReplayTest {
  private static final int COMMAND_BYTES = 16 << 10;
  private static final Member MEMBER = new Member(1, 1, 1);

  private final NodeTuning tuning = NodeTuning.createSmall(new SplittableRandom(1));
  private final ManifestReplay replay =
      new ManifestReplay(
          List.of(
              new Manifest(
                  1, MEMBER, RaftState.createInitial(List.of(MEMBER)), 1, Map.of(), new byte[0])),
          tuning);
  private long nextSequence = 1;

  @Test
  void retainsOnlyItsBudgetInTheHeap() throws LostWritesException {
    addEntries(1, 2, 100);
    List<Entry> entries = replay.buildManifests().getFirst().raftState().entries();
    var commands = entries.stream().map(entry -> new WeakReference<>(getData(entry))).toList();

    System.gc();

    assertThat(commands.stream().filter(command -> command.get() != null).count() * COMMAND_BYTES)
        .as("a command can occupy twice its size")
        .isLessThanOrEqualTo(tuning.maxCheckpointWalBytes() / 2);
    assertThat(entries).hasSize(99).allSatisfy(ManifestReplayTest::assertCommand);
  }

  @Test
  void laterTermReplacesEntriesBeyondTheBudget() throws LostWritesException {
    addEntries(1, 2, 100);
    addEntry(new Entry(2, 50, new Payload.NoOp()));
    addEntries(2, 51, 60);

    List<Entry> entries = replay.buildManifests().getFirst().raftState().entries();

    assertThat(entries.get(48)).isEqualTo(new Entry(2, 50, new Payload.NoOp()));
    assertThat(entries.subList(49, entries.size()))
        .hasSize(10)
        .allSatisfy(ManifestReplayTest::assertCommand);
  }

  @Test
  void reportsEntryThatSnapshotCoversAsLostWrites() {
    assertThatThrownBy(() -> addEntries(1, 1, 1))
        .isInstanceOf(LostWritesException.class)
        .hasMessageContaining("snapshotIndex=1 walIndex=1");
  }

  private void addEntries(long term, long firstIndex, long lastIndex) throws LostWritesException {
    for (long index = firstIndex; index <= lastIndex; index++) {
      addEntry(new Entry(term, index, new Payload.Command(createCommand(term, index))));
    }
  }

  private void addEntry(Entry entry) throws LostWritesException {
    replay.acceptRecord(
        nextSequence++, WalRecord.CODEC.encode(new WalRecord.LogEntry(MEMBER.replicaId(), entry)));
  }

  private static byte[] createCommand(long term, long index) {
    byte[] data = new byte[COMMAND_BYTES];
    new SplittableRandom(term * 1000 + index).nextBytes(data);
    return data;
  }

  private static byte[] getData(Entry entry) {
    return ((Payload.Command) entry.payload()).data();
  }

  private static void assertCommand(Entry entry) {
    assertThat(getData(entry)).isEqualTo(createCommand(entry.term(), entry.index()));
  }
}
