package io.flotilla.catalog.planner;

/** Why a node cannot take a new replica. If several reasons apply, the first one counts. */
public enum ExclusionReason {
  RETIRED("is retiring or retired"),
  SHARED_HOST("is on the host of another member"),
  MAINTENANCE("is in maintenance"),
  DOWN("is down"),
  OUTDATED_RELEASE("runs an outdated release"),
  FULL_DISK("has a full disk"),
  STALLED("has a hung disk or does not answer a group's leader"),
  INSUFFICIENT_SPACE("has too little disk space"),
  INSUFFICIENT_HEAP("has too small a heap for another replica");

  private final String description;

  ExclusionReason(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  public String describeNode(int nodeId) {
    return "node %d %s".formatted(nodeId, description);
  }
}
