package io.flotilla.raft;

/** An entry of the replicated log. */
public record Entry(long term, long index, Payload payload) {
  private static final int OVERHEAD_BYTES = 64;

  /** Returns the size that windows and budgets count: the command plus a fixed overhead. */
  public int getSizeBytes() {
    return OVERHEAD_BYTES
        + (payload instanceof Payload.Command command ? command.data().length : 0);
  }
}
