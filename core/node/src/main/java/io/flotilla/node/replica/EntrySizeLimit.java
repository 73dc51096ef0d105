package io.flotilla.node.replica;

import io.flotilla.common.runtime.Transport;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an entry that no frame can carry out of the log, where it would block all later ones. */
final class EntrySizeLimit {
  /** Leaves room for the small messages that share a frame of {@link RaftNetwork}. */
  static final int MAX_COMMAND_BYTES = Transport.MAX_FRAME_BYTES - (1 << 20);

  private static final Logger LOGGER = LoggerFactory.getLogger(EntrySizeLimit.class);

  private EntrySizeLimit() {}

  /** Returns whether {@code command} may be proposed, and logs a refusal. */
  static boolean admitCommand(int groupId, byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      LOGGER.error(
          "Refused a command above the size limit: groupId={} commandBytes={} maxCommandBytes={}",
          groupId,
          command.length,
          MAX_COMMAND_BYTES);
    }
    return command.length <= MAX_COMMAND_BYTES;
  }

  /**
   * Returns the Raft state of {@code manifest} up to the first uncommitted entry that is larger
   * than a frame, which a leader of release 0.4 or earlier can have written. No other node has that
   * entry or a later one, so only a sole voter, as after a recovery, can commit them.
   */
  static RaftState removeUnsendableEntries(Manifest manifest) {
    RaftState state = manifest.raftState();
    List<Entry> entries = state.entries();
    int keptCount = Math.clamp(manifest.commitIndex() - state.snapshotIndex(), 0, entries.size());
    while (keptCount < entries.size()
        && entries.get(keptCount).getSizeBytes() <= Transport.MAX_FRAME_BYTES) {
      keptCount++;
    }
    if (keptCount == entries.size()) {
      return state;
    }
    Configuration configuration = state.configuration();
    for (int position = 0; position < entries.size(); position++) {
      if (entries.get(position).payload() instanceof Payload.ConfigurationChange change) {
        configuration = change.configuration();
      }
      if (position >= keptCount && configuration.hasQuorum(manifest.member()::equals)) {
        return state;
      }
    }
    LOGGER.warn(
        "Discarding uncommitted entries, the first of which exceeds a frame: groupId={} firstIndex={} entryCount={}",
        manifest.groupId(),
        state.snapshotIndex() + keptCount + 1,
        entries.size() - keptCount);
    return new RaftState(
        state.hardState(),
        state.snapshotIndex(),
        state.snapshotTerm(),
        state.configuration(),
        entries.subList(0, keptCount),
        state.snapshotLeadershipId());
  }
}
