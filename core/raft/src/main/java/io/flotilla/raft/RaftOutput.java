package io.flotilla.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a replica, and its questions to the host. Effects are emitted only during {@link
 * RaftReplica#flush}. From them the host can call every method of the replica except {@code flush}
 * and {@code installSnapshot}; the running flush emits the results.
 */
public interface RaftOutput {
  /**
   * Persists {@code hardState}, if present, and then {@code entries}, and later reports {@code
   * sequence} to {@link RaftReplica#handleWriteDurable}. Writes become durable in order. An entry
   * at an existing index replaces the log from that index on.
   */
  void writeLog(long sequence, @Nullable HardState hardState, List<Entry> entries);

  /** Sends {@code message} now. The replica has already waited for the writes that it needs. */
  void sendMessage(Member recipient, RaftMessage message);

  /** Sends {@code request} now, so that {@code learner} receives it as one from {@code leader}. */
  void relayRequest(Member leader, Member learner, RaftMessage.AppendRequest request);

  /** Returns whether all members understand a {@link RaftMessage.RelayRequest}. */
  boolean supportsRelays();

  /** Returns whether all members understand {@link RaftMessage.StateResponse#unverified}. */
  boolean supportsUnverifiedAnswers();

  /** Applies the next committed entry, of any payload type. It may not be durable locally yet. */
  void applyEntry(Entry entry);

  /**
   * Reports a new term or leader; {@code leader} is null while unknown. A proposal of an earlier
   * term has succeeded exactly if an entry with its index and term is applied.
   */
  void handleLeaderChange(long term, @Nullable Member leader);

  /**
   * Reports, once per heartbeat while it lasts, that this replica can follow {@code leader} only
   * after {@link RaftReplica#installSnapshot} with an index of at least {@code minIndex}.
   */
  void handleSnapshotNeeded(Member leader, long minIndex);

  /** Reports once that the replica has stopped: {@code lifecycle} is a final one. */
  void handleStop(Lifecycle lifecycle);

  /** Returns false to postpone {@link #applyEntry} until a later flush. */
  default boolean canApplyEntry() {
    return true;
  }

  /** Returns what keeps the host from storing entries or from reading at this moment, or null. */
  default @Nullable StallCause findBlockingCause() {
    return null;
  }

  /** Returns false to veto a configuration entry. Leaving a joint configuration is retried. */
  default boolean canAppendConfiguration() {
    return true;
  }

  /** Returns whether {@code learner} has fsynced all data that the log references. */
  boolean hasCompleteHistory(Member learner);

  /** This leader has asked the target of a transfer to campaign. */
  default void handleLeadershipTransfer() {}
}
