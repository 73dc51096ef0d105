package io.flotilla.node.persistence;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.RaftReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last entry that a replica knows to be committed, in the kernel's memory. The WAL gets a
 * commit index only with a later write. Without this, a process that is killed in between would
 * take acknowledged appends for uncommitted ones, and let a group that has lost them overwrite its
 * copy.
 *
 * <p>The layout is the term, the index, the leadership ID and a hash of them, 8 bytes each.
 */
public final class VolatileCommit {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileCommit.class);
  private static final int FILE_BYTES = 4 * Long.BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES);
  private final long replicaId;

  /** Null after {@link #close}, and if it cannot be created. */
  private @Nullable DiskFile file;

  /** Successive replicas of a group share the file. No method accesses a disk. */
  public VolatileCommit(NodeRuntime runtime, Manifest manifest) {
    replicaId = manifest.member().replicaId();
    try {
      file =
          runtime.openVolatileFile(
              "commit-" + manifest.member().directoryId() + "-" + manifest.groupId(), FILE_BYTES);
      file.read(0, buffer);
    } catch (IOException e) {
      // No acknowledged append depends on the file while the group keeps its majority.
      LOGGER.warn(
          "A kill can lose the commit index: group={} cause={}",
          manifest.groupId(),
          e.getMessage());
    }
  }

  /** Raises the commit index of the recovered {@code raft} as far as its log matches the entry. */
  public void restoreCommitIndex(RaftReplica raft) {
    var entry = new EntryId(buffer.clear().getLong(), buffer.getLong(), buffer.getLong());
    long index = Math.min(entry.index(), raft.getLastIndex());
    if (buffer.getLong() == computeHash(entry)
        && raft.hasUncommittedEntry(new EntryId(entry.term(), index, entry.leadershipId()))) {
      raft.restoreCommitIndex(index);
    }
  }

  /** Must precede the acknowledgments of the appends up to {@code entry}. */
  public void recordEntry(EntryId entry) {
    if (file == null) {
      return;
    }
    buffer.clear().putLong(entry.term()).putLong(entry.index()).putLong(entry.leadershipId());
    try {
      file.write(0, buffer.putLong(computeHash(entry)).flip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the stored entry, and records no later one. */
  public void close() {
    if (file != null) {
      try {
        file.close();
        file = null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Exposes the entry of another replica, and a write that a kill has interrupted. */
  private long computeHash(EntryId entry) {
    return 31 * (31 * (31 * replicaId + entry.term()) + entry.index()) + entry.leadershipId();
  }
}
