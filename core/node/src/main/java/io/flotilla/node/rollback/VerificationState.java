package io.flotilla.node.rollback;

import io.flotilla.raft.DiskStatus;

/** The {@link DiskStatus} of every replica that a data directory has or can get. */
record VerificationState(UnverifiedReplicas unknownAge, UnverifiedReplicas rebooted) {
  static final VerificationState CURRENT =
      new VerificationState(UnverifiedReplicas.NONE, UnverifiedReplicas.NONE);
  static final VerificationState UNKNOWN_AGE =
      new VerificationState(UnverifiedReplicas.ALL, UnverifiedReplicas.NONE);

  DiskStatus getStatus(int groupId, long replicaId) {
    if (unknownAge.containsReplica(groupId, replicaId)) {
      return DiskStatus.UNKNOWN_AGE;
    }
    return rebooted.containsReplica(groupId, replicaId) ? DiskStatus.REBOOTED : DiskStatus.CURRENT;
  }

  boolean hasGroupIdLimit() {
    return unknownAge.hasGroupIdLimit() && rebooted.hasGroupIdLimit();
  }

  VerificationState addReboot() {
    return new VerificationState(unknownAge, UnverifiedReplicas.ALL);
  }

  VerificationState confirmReboot() {
    return new VerificationState(unknownAge, UnverifiedReplicas.NONE);
  }

  VerificationState markVerified(int groupId, long replicaId) {
    return new VerificationState(
        unknownAge.removeReplica(groupId, replicaId), rebooted.removeReplica(groupId, replicaId));
  }

  VerificationState limitGroupIds(int nextGroupId) {
    return new VerificationState(
        unknownAge.limitGroupIds(nextGroupId), rebooted.limitGroupIds(nextGroupId));
  }
}
