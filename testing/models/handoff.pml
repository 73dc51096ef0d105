/*
 * Handoff, adoption, release and deletion of one partition among three groups, with a voter
 * replacement. Run testing/models/check. The step names are those of GroupCommand. No group is recovered,
 * so the conditions of RecoveryLedger always hold.
 *
 * A group's committed log is one atomic state. Only AdoptRange and configurations have a stage
 * between append and apply, because their order in the log is what makes adoption safe.
 *
 * A message is never consumed: once sent, it can be applied at any later time and any number of
 * times. A guard excludes only deliveries that change nothing, so a state without an enabled step
 * is an end state.
 *
 * Each ownership writes at most one segment, so bit e of a segment set is the segment of epoch e.
 * Each DEFECT_ macro removes one rule, and must make the verification fail.
 */

/* Bounds. MOVES counts cancelled moves too, and is at most 3. */
#ifndef MOVES
#define MOVES 3
#endif
#ifndef REPLACEMENTS
#define REPLACEMENTS 1
#endif
#ifndef EXPIRIES
#define EXPIRIES 0
#endif
#ifndef DELETIONS
#define DELETIONS 0
#endif

#define LAST_EPOCH (MOVES + 1)
#define EPOCH_SLOTS (LAST_EPOCH + 1)
#define GROUP_COUNT 3
#define NO_GROUP GROUP_COUNT
#define BIT(index) (1 << (index))

/* Replicas of a group. A replacement promotes INCOMING and demotes OUTGOING. */
#define REMAINING 0
#define OUTGOING 1
#define INCOMING 2
#define REPLICA_COUNT 3

/* Configurations in log order. The value serves as the configuration index. */
#define INITIAL 0
#define WITH_LEARNER 1
#define JOINT 2
#define FINAL 3

/* Two Prepare commands of one move carry bases from different offsets. */
#define FIRST_BASE 1
#define LATER_BASE 2

typedef Group {
  /* GroupState */
  byte ownedEpoch;                 /* 0 if the group does not own the partition */
  byte endOffset;
  byte localSegments;
  byte remoteHistory[EPOCH_SLOTS]; /* segments by holder epoch */
  byte highestEpoch;
  byte sealEpoch;
  byte baseEpoch;
  byte base;

  /* Raft: a configuration takes effect when it is appended. */
  byte appendedConfiguration;
  byte appliedConfiguration;

  /* The unapplied AdoptRange, if adoptionEpoch is not 0. */
  byte adoptionEpoch;
  byte adoptionConfiguration;
  bool adoptionPrecedesConfiguration;

  /* AdoptionDriver and MembershipHandler */
  byte reportConfiguration;
  byte reportedEpoch[REPLICA_COUNT];
  bool learnerReady;
  bool readinessCoversAdoption;

  byte durableSegments[REPLICA_COUNT]
}

typedef Move {
  byte source;
  byte destination;
  byte preparedBase;               /* the latest response to Prepare */
  bool cancelled;                  /* as the controller has concluded */

  /* Handoff */
  bool sealed;
  byte sealedBase;
  byte endOffset;
  byte history[EPOCH_SLOTS]
}

Group groups[GROUP_COUNT];
Move moves[EPOCH_SLOTS];           /* by epoch; the destination of epoch 1 is the creator */
byte heldCopies[EPOCH_SLOTS];      /* by the epoch in which the holder owned the partition */
byte sentReleases;                 /* holder epochs */

byte catalogEpoch = 1;
byte catalogOwner;
bool moveOpen;
bool topicDeleted;
byte sentDeletions;                /* groups */

byte acknowledgedSegments;         /* without the expired ones */
byte acknowledgedCount;
byte writtenEpochs;

byte replacementsLeft = REPLACEMENTS;
byte expiriesLeft = EXPIRIES;
byte truncationsLeft = 1;
bool environmentActive = true;     /* once false, only the steps that the system owes remain */

/* Scratch variables of one d_step. */
hidden byte i, j, k, segments, commonSegments, safeSegments, ownerCount;

#define G groups[group]
#define M moves[epoch]
#define SOURCE groups[M.source]
#define DESTINATION groups[M.destination]

#define isVoter(configuration, replica) \
  (replica == REMAINING || (replica == OUTGOING && configuration != FINAL) \
   || (replica == INCOMING && configuration >= JOINT))
#define isMember(configuration, replica) \
  (isVoter(configuration, replica) || (replica == INCOMING && configuration == WITH_LEARNER))

#define getAt(array, index) ((index <= LAST_EPOCH) -> array[index % EPOCH_SLOTS] : 0)
#define getRemoteSegments(g) \
  (groups[g].remoteHistory[1] | groups[g].remoteHistory[2] \
   | getAt(groups[g].remoteHistory, 3) | getAt(groups[g].remoteHistory, 4))
#define getHeldAt(g, e) \
  ((moves[e % EPOCH_SLOTS].destination == g) -> getAt(heldCopies, e) : 0)
#define getStoredSegments(g) \
  (groups[g].localSegments | getHeldAt(g, 1) | getHeldAt(g, 2) | getHeldAt(g, 3) | getHeldAt(g, 4))
#define getReferencedSegments(g) (getStoredSegments(g) | getRemoteSegments(g))

/* Deletes unreferenced segments at once, which is the worst case, and checks the invariants. */
inline sweepAndCheck() {
  ownerCount = 0;
  safeSegments = 0;
  for (j : 0 .. GROUP_COUNT - 1) {
    ownerCount = ownerCount + (groups[j].ownedEpoch != 0);
    commonSegments = getStoredSegments(j);
    segments = getReferencedSegments(j);
    for (k : 0 .. REPLICA_COUNT - 1) {
      groups[j].durableSegments[k] =
        (isMember(groups[j].appliedConfiguration, k) -> groups[j].durableSegments[k] & segments : 0);
      if
      :: isVoter(groups[j].appendedConfiguration, k) ->
         commonSegments = commonSegments & groups[j].durableSegments[k]
      :: else
      fi
    }
    safeSegments = safeSegments | commonSegments
  }
  assert(ownerCount <= 1);
  assert((acknowledgedSegments & safeSegments) == acknowledgedSegments)
}

/* MoveLedger.consumeEpoch */
inline consumeEpoch(target) {
  target.highestEpoch = (epoch > target.highestEpoch -> epoch : target.highestEpoch);
  if
  :: target.baseEpoch <= target.highestEpoch -> target.baseEpoch = 0; target.base = 0
  :: else
  fi
}

inline clearReports() {
  for (i : 0 .. REPLICA_COUNT - 1) { G.reportedEpoch[i] = 0 }
  G.reportConfiguration = G.appliedConfiguration
}

inline clearAdoption() {
  G.adoptionEpoch = 0;
  G.adoptionConfiguration = 0;
  G.adoptionPrecedesConfiguration = false
}

inline beginMove(destinationGroup) {
  catalogEpoch++;
  moves[catalogEpoch].source = catalogOwner;
  moves[catalogEpoch].destination = destinationGroup;
  moveOpen = true
}

#define canBeginMove(destinationGroup) \
  (environmentActive && !topicDeleted && !moveOpen && catalogEpoch < LAST_EPOCH \
   && catalogOwner != destinationGroup)

/* PartitionTable.listDeletableIds */
#ifdef DEFECT_DELETE_DURING_MOVE
#define isDeletable topicDeleted
#else
#define isDeletable (topicDeleted && !moveOpen)
#endif

proctype runCatalog() {
end:
  do
  :: d_step { canBeginMove(0) -> beginMove(0) }
  :: d_step { canBeginMove(1) -> beginMove(1) }
  /* Groups 1 and 2 are symmetric before the first move. */
  :: d_step { canBeginMove(2) && catalogEpoch > 1 -> beginMove(2) }
  :: d_step { DELETIONS > 0 && environmentActive && !topicDeleted -> topicDeleted = true }
  :: environmentActive = false; break
  od
}

#ifdef DEFECT_SEAL_AFTER_CANCEL
#define isSealAllowed (!M.sealed)
#else
#define isSealAllowed (epoch > SOURCE.highestEpoch)
#endif

#ifdef DEFECT_ACTIVATE_WITHOUT_FENCE
#define isActivationAllowed (DESTINATION.ownedEpoch == 0)
#define isBaseValid true
#else
#define isActivationAllowed (epoch > DESTINATION.highestEpoch)
#define isBaseValid (DESTINATION.baseEpoch == epoch && DESTINATION.base == M.sealedBase)
#endif

/* The steps of one move. They stay enabled after the catalog has closed it. */
proctype runMove(byte epoch) {
end:
  do
  /* Prepare */
  :: d_step {
       epoch <= catalogEpoch && epoch > DESTINATION.highestEpoch && epoch > DESTINATION.baseEpoch ->
       DESTINATION.baseEpoch = epoch;
       DESTINATION.base = FIRST_BASE;
       M.preparedBase = FIRST_BASE
     }
#ifdef DEFECT_PREPARE_REPLACES_BASE
  :: d_step {
       DESTINATION.baseEpoch == epoch && DESTINATION.base == FIRST_BASE ->
       DESTINATION.base = LATER_BASE;
       M.preparedBase = LATER_BASE
     }
#endif

  /* Seal */
  :: d_step {
       M.preparedBase != 0 && SOURCE.ownedEpoch != 0 && isSealAllowed ->
       M.sealed = true;
       M.sealedBase = M.preparedBase;
       M.endOffset = SOURCE.endOffset;
       for (i : 1 .. LAST_EPOCH) {
#ifndef DEFECT_SEAL_OMITS_REMOTE_HISTORY
         M.history[i] = SOURCE.remoteHistory[i];
#endif
         SOURCE.remoteHistory[i] = 0
       }
       M.history[SOURCE.ownedEpoch] = SOURCE.localSegments;
       heldCopies[SOURCE.ownedEpoch] = SOURCE.localSegments;
       SOURCE.localSegments = 0;
       SOURCE.ownedEpoch = 0;
       SOURCE.endOffset = 0;
       SOURCE.sealEpoch = epoch;
       consumeEpoch(SOURCE);
       sweepAndCheck()
     }

  /* CancelMoves */
  :: d_step {
       environmentActive && epoch <= catalogEpoch &&
       SOURCE.ownedEpoch != 0 && epoch > SOURCE.highestEpoch ->
       consumeEpoch(SOURCE)
     }
#ifdef DEFECT_CANCEL_AFTER_SEAL
  :: d_step {
       environmentActive && epoch == 2 && SOURCE.sealEpoch == epoch && SOURCE.ownedEpoch == 0 ->
       SOURCE.sealEpoch = 0;
       SOURCE.ownedEpoch = 1;
       SOURCE.endOffset = M.endOffset;
       SOURCE.localSegments = heldCopies[1];
       heldCopies[1] = 0;
       sweepAndCheck()
     }
#endif

  /* DiscardPrepared */
  :: d_step { M.cancelled && epoch > DESTINATION.highestEpoch -> consumeEpoch(DESTINATION) }

  /* Activate */
  :: d_step {
       M.sealed && isActivationAllowed ->
       assert(isBaseValid);
       assert(DESTINATION.ownedEpoch == 0);
       DESTINATION.ownedEpoch = epoch;
       DESTINATION.endOffset = M.endOffset;
       for (i : 1 .. LAST_EPOCH) { DESTINATION.remoteHistory[i] = M.history[i] }
       consumeEpoch(DESTINATION);
       sweepAndCheck()
     }

  /* The controller closes the move according to HandoffDriver.getMoveState. */
  :: d_step {
       moveOpen && catalogEpoch == epoch && SOURCE.sealEpoch == epoch &&
       DESTINATION.highestEpoch >= epoch ->
       catalogOwner = M.destination;
       moveOpen = false
     }
  :: d_step {
       moveOpen && catalogEpoch == epoch &&
       SOURCE.highestEpoch >= epoch && SOURCE.sealEpoch != epoch ->
       M.cancelled = true;
       moveOpen = false
     }
  od
}

/* ReleaseRange of the copy that the owner in this epoch has kept. */
proctype runRelease(byte epoch) {
end:
  do
#ifdef DEFECT_RELEASE_WITHOUT_EPOCH
  :: d_step {
       (sentReleases & BIT(epoch)) && getStoredSegments(M.destination) != DESTINATION.localSegments ->
       for (i : 1 .. LAST_EPOCH) {
         heldCopies[i] = (moves[i].destination == M.destination -> 0 : heldCopies[i])
       }
       sweepAndCheck()
     }
#else
  :: d_step {
       (sentReleases & BIT(epoch)) && heldCopies[epoch] != 0 ->
       heldCopies[epoch] = 0;
       sweepAndCheck()
     }
#endif
  od
}

#ifdef DEFECT_ADOPT_ON_MAJORITY
#define needsReport(replica) (replica != OUTGOING && isVoter(G.reportConfiguration, replica))
#else
#define needsReport(replica) isVoter(G.reportConfiguration, replica)
#endif
#define hasReported(replica) (!needsReport(replica) || G.reportedEpoch[replica] == G.ownedEpoch)

#ifdef DEFECT_ADOPT_UNDER_CHANGED_CONFIGURATION
#define isAdoptionConfigurationCurrent true
#else
#define isAdoptionConfigurationCurrent (G.adoptionConfiguration == G.appliedConfiguration)
#endif

#ifdef DEFECT_ADOPT_WITHOUT_EPOCH
#define isAdoptionEpochCurrent (G.ownedEpoch != 0)
#else
#define isAdoptionEpochCurrent (G.adoptionEpoch == G.ownedEpoch)
#endif

#define hasUnappliedConfiguration (G.appendedConfiguration != G.appliedConfiguration)

#if defined(DEFECT_PROMOTE_DURING_ADOPTION)
#define canAppendConfiguration (!hasUnappliedConfiguration)
#define isLearnerPromotable (G.learnerReady && (G.readinessCoversAdoption || G.adoptionEpoch != 0))
#else
#define canAppendConfiguration (!hasUnappliedConfiguration && G.adoptionEpoch == 0)
#if defined(DEFECT_PROMOTE_ON_STALE_READINESS)
#define isLearnerPromotable G.learnerReady
#elif defined(DEFECT_PROMOTE_WITHOUT_HISTORY)
#define isLearnerPromotable true
#else
#define isLearnerPromotable (G.learnerReady && G.readinessCoversAdoption)
#endif
#endif

inline appendConfiguration() {
  G.appendedConfiguration++;
  G.adoptionPrecedesConfiguration = (G.adoptionEpoch != 0);
  G.learnerReady = false;
  G.readinessCoversAdoption = false;
  sweepAndCheck()
}

/* OwnedPartition.expireSegments */
inline dropExpiredSegments() {
  G.localSegments = G.localSegments & acknowledgedSegments;
  for (i : 1 .. LAST_EPOCH) {
    if
    :: G.remoteHistory[i] != 0 && (G.remoteHistory[i] & acknowledgedSegments) == 0 ->
       sentReleases = sentReleases | BIT(i)
    :: else
    fi;
    G.remoteHistory[i] = G.remoteHistory[i] & acknowledgedSegments
  }
}

proctype runGroup(byte group) {
end:
  do
  /* An append. Every member gets its bytes from the log. */
  :: d_step {
       environmentActive && G.ownedEpoch != 0 && !(writtenEpochs & BIT(G.ownedEpoch)) ->
       assert(G.endOffset == acknowledgedCount);
       G.endOffset++;
       acknowledgedCount++;
       writtenEpochs = writtenEpochs | BIT(G.ownedEpoch);
       acknowledgedSegments = acknowledgedSegments | BIT(G.ownedEpoch);
       G.localSegments = G.localSegments | BIT(G.ownedEpoch);
       for (i : 0 .. REPLICA_COUNT - 1) {
         G.durableSegments[i] = G.durableSegments[i] | BIT(G.ownedEpoch)
       }
       sweepAndCheck()
     }

  /* ExpireSegments drops the oldest segment. */
  :: d_step {
       environmentActive && expiriesLeft > 0 && G.ownedEpoch != 0 && acknowledgedSegments != 0 ->
       expiriesLeft--;
       acknowledgedSegments = acknowledgedSegments & (acknowledgedSegments - 1);
       dropExpiredSegments();
       sweepAndCheck()
     }

  /* The controller sends DeletePartitions. */
  :: d_step { isDeletable && sentDeletions == 0 && catalogOwner == group -> sentDeletions = BIT(group) }

  /* DeletePartitions. The highest epoch stays. */
  :: d_step {
       (sentDeletions & BIT(group)) && G.ownedEpoch != 0 ->
       acknowledgedSegments = 0;
       dropExpiredSegments();
       G.ownedEpoch = 0;
       G.endOffset = 0;
       sweepAndCheck()
     }

  /* AdoptionDriver notices a configuration change some time after it is applied. */
  :: d_step { G.reportConfiguration != G.appliedConfiguration -> clearReports() }

  /* AdoptRange is appended. */
  :: d_step {
       G.adoptionEpoch == 0 && getRemoteSegments(group) != 0 &&
       hasReported(REMAINING) && hasReported(OUTGOING) && hasReported(INCOMING) ->
       G.adoptionEpoch = G.ownedEpoch;
       G.adoptionConfiguration = G.reportConfiguration;
       G.readinessCoversAdoption = false
     }

  /* AdoptRange is applied. */
  :: d_step {
       G.adoptionEpoch != 0 && (!hasUnappliedConfiguration || G.adoptionPrecedesConfiguration) ->
       if
       :: isAdoptionConfigurationCurrent && isAdoptionEpochCurrent ->
          for (i : 1 .. LAST_EPOCH) {
            sentReleases = sentReleases | (G.remoteHistory[i] != 0 -> BIT(i) : 0);
            G.localSegments = G.localSegments | G.remoteHistory[i];
            G.remoteHistory[i] = 0
          }
       :: else
       fi;
       clearAdoption();
       clearReports();
       sweepAndCheck()
     }

  /* The learner is added. */
  :: d_step {
       environmentActive && replacementsLeft > 0 && G.appendedConfiguration == INITIAL &&
       canAppendConfiguration ->
       replacementsLeft--;
       appendConfiguration()
     }

  /* The learner reports that it has all stored segments. */
  :: d_step {
       G.appliedConfiguration == WITH_LEARNER && !hasUnappliedConfiguration &&
       (getStoredSegments(group) & ~G.durableSegments[INCOMING]) == 0 &&
       (!G.learnerReady || (!G.readinessCoversAdoption && G.adoptionEpoch == 0)) ->
       G.learnerReady = true;
       G.readinessCoversAdoption = (G.adoptionEpoch == 0)
     }

  /* The joint configuration and the final one are appended. */
  :: d_step {
       canAppendConfiguration &&
       ((G.appliedConfiguration == WITH_LEARNER && isLearnerPromotable) ||
           G.appliedConfiguration == JOINT) ->
       appendConfiguration()
     }

  /* A configuration is applied. */
  :: d_step {
       hasUnappliedConfiguration && !G.adoptionPrecedesConfiguration ->
       G.appliedConfiguration = G.appendedConfiguration;
       sweepAndCheck()
     }

  /* A new leader lacks the unapplied entries and the reports. */
  :: d_step {
       environmentActive && truncationsLeft > 0 &&
       (G.adoptionEpoch != 0 || hasUnappliedConfiguration) ->
       truncationsLeft--;
       G.appendedConfiguration = G.appliedConfiguration;
       G.learnerReady = false;
       G.readinessCoversAdoption = false;
       clearAdoption();
       clearReports();
       sweepAndCheck()
     }
  od
}

#define getMissingSegments (getReferencedSegments(group) & ~G.durableSegments[replica])

proctype runReplica(byte group; byte replica) {
end:
  do
  /* HistoryCopier. The invariant guarantees a source for each segment that has not expired. */
  :: d_step {
       isMember(G.appliedConfiguration, replica) && getMissingSegments != 0 ->
       G.durableSegments[replica] = G.durableSegments[replica] | getMissingSegments
     }

  /* HistoryProgress reaches the leader. */
  :: d_step {
       getRemoteSegments(group) != 0 && isVoter(G.reportConfiguration, replica) &&
       (getRemoteSegments(group) & ~G.durableSegments[replica]) == 0 &&
       G.reportedEpoch[replica] != G.ownedEpoch ->
       G.reportedEpoch[replica] = G.ownedEpoch
     }
  od
}

init {
  atomic {
    groups[0].ownedEpoch = 1;
    groups[0].highestEpoch = 1;
    run runCatalog();
    for (i : 1 .. LAST_EPOCH - 1) {
      run runMove(i + 1);
      run runRelease(i)
    }
    for (i : 0 .. GROUP_COUNT - 1) {
      run runGroup(i);
      for (j : 0 .. REPLICA_COUNT - 1) { run runReplica(i, j) }
    }
  }

  /* The end state. */
  timeout;
  d_step {
    assert(!moveOpen);
    for (i : 0 .. GROUP_COUNT - 1) {
      assert((groups[i].ownedEpoch != 0) == (i == catalogOwner && !topicDeleted))
    }
    for (i : 1 .. LAST_EPOCH) { assert(heldCopies[i] == 0) }
    for (i : 0 .. GROUP_COUNT - 1) {
      assert(groups[i].baseEpoch == 0);
      assert(groups[i].appliedConfiguration == INITIAL || groups[i].appliedConfiguration == FINAL)
    }
    assert(groups[catalogOwner].localSegments == acknowledgedSegments)
  }
}
