package io.flotilla.catalog.admin;

import io.flotilla.schema.Tag;

/** The life cycle of an operation. */
public enum OperationState {
  @Tag(0x021c1577)
  PENDING,
  @Tag(0x873aa19f)
  RUNNING,
  @Tag(0x8c3f8d2e)
  PAUSED,
  @Tag(0xde76d241)
  SUCCEEDED,
  @Tag(0x7b29883d)
  FAILED,
  @Tag(0xc2803931)
  CANCELLED;

  public boolean isFinished() {
    return this == SUCCEEDED || this == FAILED || this == CANCELLED;
  }
}
