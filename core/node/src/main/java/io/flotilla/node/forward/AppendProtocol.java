package io.flotilla.node.forward;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between an {@link AppendLink} and an {@link AppendServer}. A batch is sent once per
 * attempt. Within a session, the server keeps each result until the link has it, so a lost frame
 * leaves no outcome unknown.
 */
final class AppendProtocol {
  /** As a predecessor: the append depends on no other. */
  static final long NO_SEQUENCE = -1;

  /**
   * Of an attempt that no link has sent. As a predecessor, it makes the server refuse the append.
   */
  static final long UNSENT_SEQUENCE = -2;

  /** {@code sessionId} is random, so no later process of the server accepts it. */
  record Session(long sessionId) {}

  /**
   * @param timeoutNanos the client's timeout
   * @param requestsPermit an acknowledgment with a route permits the redirect of the client
   * @param authorizingTopologyVersion see {@link RetiredSenders}
   */
  record Append(
      long sequence,
      long predecessorSequence,
      int partitionId,
      long timeoutNanos,
      SwitchFence.@Nullable Origin origin,
      boolean requestsPermit,
      byte[] batch,
      @Since(5) long authorizingTopologyVersion,
      @Since(ProducerTraits.FORMAT_VERSION) @Nullable ProducerTraits traits) {}

  /**
   * The appends of all connections that one burst has produced.
   *
   * @param firstOpenSequence the server discards the appends and results with lower sequences
   * @param overdueSequences the server repeats their results, and refuses those that have not
   *     arrived
   */
  record Appends(
      long sessionId, long firstOpenSequence, List<Append> appends, List<Long> overdueSequences) {}

  record Result(
      long sequence, LogError error, long baseOffset, long startOffset, @Nullable Route route) {}

  record Results(long sessionId, boolean sessionOpen, List<Result> results) {}

  /**
   * Closes the session in the request, so that its delayed appends overtake none of the new one.
   */
  static final Endpoint<Session, Session> OPEN_SESSION =
      Endpoint.create("forward-open-session", Lane.REPLICATION, Session.class, Session.class);

  static final Endpoint<Appends, Endpoint.Empty> APPENDS =
      Endpoint.createOneWay("forward-appends", Lane.REPLICATION, Appends.class);
  static final Endpoint<Results, Endpoint.Empty> RESULTS =
      Endpoint.createOneWay("forward-results", Lane.REPLICATION, Results.class);

  private AppendProtocol() {}
}
