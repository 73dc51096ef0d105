package io.flotilla.cluster.protocol;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Tag;
import java.util.List;

/** The requests that find and end the waits of replicas whose disk is not verified. */
public final class DiskConfirmation {
  public static final Endpoint<Endpoint.Empty, Report> GET_REPORT =
      Endpoint.create("get-disk-report", Lane.CONTROL, Endpoint.Empty.class, Report.class);

  /** The response follows the durable write. Replicas with a proven rollback keep waiting. */
  public static final Endpoint<Request, Endpoint.Empty> CONFIRM =
      Endpoint.create("confirm-disk", Lane.CONTROL, Request.class, Endpoint.Empty.class);

  /**
   * The waiting replicas of the process with {@code processId}.
   *
   * @param closedGroupIds the groups whose replica has stopped, which no confirmation changes
   */
  public record Report(
      long processId, List<WaitingReplica> replicas, List<Integer> closedGroupIds) {}

  /** States that the disk was not restored. Only the process with {@code processId} accepts it. */
  public record Request(long processId) {}

  /** {@code awaitedNodeIds} are the silent voters. It is empty for the only voter of a group. */
  public record WaitingReplica(int groupId, WaitCause cause, List<Integer> awaitedNodeIds) {
    public boolean isConfirmable() {
      return cause != WaitCause.PROVEN_ROLLBACK;
    }
  }

  /** Why a disk is not verified. */
  public enum WaitCause {
    /** The machine or container has restarted, possibly from a snapshot of the disk. */
    @Tag(4100)
    REBOOT,
    /** The files have new change times, or the state directory does not match them. */
    @Tag(4101)
    POSSIBLE_COPY,
    /** A marker or a peer knows a write or a start that the disk lacks. */
    @Tag(4102)
    PROVEN_ROLLBACK
  }

  private DiskConfirmation() {}
}
