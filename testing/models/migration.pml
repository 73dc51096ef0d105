/*
 * One producer follows one partition from its previous leader to the current one. It pipelines
 * BATCHES batches, turns to the current leader at any time, and repeats none. The previous leader
 * stores locally until the handover, then forwards, and from any time on redirects.
 *
 * Refusals of the previous leader's own log arrive in any order relative to later requests. A
 * handover is the seal of handoff.pml, or the end of a Raft term, so one leader stores at a time.
 * Delays are not modeled: they only make refusals rare.
 *
 * Checked: the stored batches have the order in which they were sent, each is stored at most once,
 * a refused one is not stored, and each gets an outcome (no invalid end state).
 */
#ifndef BATCHES
#define BATCHES 4
#endif
#ifndef IDEMPOTENT
#define IDEMPOTENT 0
#endif

#define OPEN 0
#define STORED 1
#define REFUSED 2

chan toPrevious = [BATCHES] of { byte };
chan toCurrent = [BATCHES] of { byte };
chan proposals = [BATCHES] of { byte }; /* The previous leader's unapplied entries. */
chan refusals = [BATCHES] of { byte };  /* Sorted by batch. */
chan link = [BATCHES] of { byte };
chan held = [BATCHES] of { byte };      /* Direct appends before the current leader serves. */

byte outcome[BATCHES + 1];
byte lastStored;
byte outcomeCount;
bool sealed;
bool serving;
bool redirecting;
bool switched; /* The fence. */

inline finish(batch, result) {
  assert(outcome[batch] == OPEN);
  outcome[batch] = result;
  outcomeCount++
}

inline store(batch) {
  if
  :: IDEMPOTENT && batch != lastStored + 1 -> finish(batch, REFUSED)
  :: else -> assert(batch > lastStored); lastStored = batch; finish(batch, STORED)
  fi
}

active proctype Producer() {
  byte batch = 1;
  bool usesCurrent;
  do
  :: atomic { batch <= BATCHES && !usesCurrent -> toPrevious!batch; batch++ }
  :: atomic { batch <= BATCHES && usesCurrent -> toCurrent!batch; batch++ }
  :: atomic { sealed && !usesCurrent -> usesCurrent = true }
  :: outcomeCount == BATCHES -> break
  od
}

active proctype PreviousLeader() {
  byte batch;
  do
  :: atomic { !sealed -> sealed = true }
  :: atomic { sealed && !redirecting -> redirecting = true }
  :: atomic {
       toPrevious?batch;
       if
       :: sealed -> refusals!!batch
       :: else -> proposals!batch
       fi;
       batch = 0
     }
  :: atomic {
       proposals?batch;
       if
       :: sealed -> refusals!!batch
       :: else -> store(batch)
       fi;
       batch = 0
     }
  :: atomic {
#ifdef DEFECT_FORWARD_BEFORE_LOCAL_OUTCOMES
       nempty(refusals) ->
#else
       nempty(refusals) && empty(proposals) ->
#endif
       refusals?batch;
       if
       :: redirecting -> finish(batch, REFUSED)
       :: else -> link!batch
       fi;
       batch = 0
     }
  :: outcomeCount == BATCHES -> break
  od
}

active proctype CurrentLeader() {
  byte batch;
  do
  :: atomic {
       sealed && !serving ->
       serving = true;
#ifndef DEFECT_FENCE_IGNORES_HELD_APPENDS
       switched = len(held) > 0;
#endif
       do
       :: nempty(held) -> held?batch; store(batch)
       :: empty(held) -> break
       od;
       batch = 0
     }
  :: atomic {
       toCurrent?batch;
       if
       :: serving ->
#ifndef DEFECT_NO_FENCE
          switched = true;
#endif
          store(batch)
       :: else -> held!batch
       fi;
       batch = 0
     }
  :: atomic {
       link?batch;
       if
       :: !serving || (switched && !IDEMPOTENT) -> finish(batch, REFUSED)
       :: else -> store(batch)
       fi;
       batch = 0
     }
  :: outcomeCount == BATCHES -> break
  od
}
