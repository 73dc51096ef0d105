/*
 * One producer pipelines BATCHES batches through up to FAILOVERS elections. Each of its ATTEMPTS
 * attempts goes to any node: the leader, a deposed leader or a proxy. It switches between them at any
 * time, also with attempts in flight, and abandons an attempt at any time.
 *
 * A node passes a copy of the batch to the leader of any term that it knows. Copies arrive in any
 * order, also after their sender has abandoned them or has failed. The node repeats the batch after a
 * refusal, and once after an unknown outcome, or redirects the producer. Raft is abstracted: only the
 * leader of the current term stores, and what it has stored survives. The times of the redirects are
 * not modeled, because no rule depends on them.
 *
 * Checked: the batches are stored once each and in order, an acknowledged one is stored, and one
 * whose attempts were all refused is not stored and has no copy in flight. The producer can then reuse
 * its sequences for other records.
 */
#ifndef BATCHES
#define BATCHES 2
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 3
#endif
#ifndef FAILOVERS
#define FAILOVERS 2
#endif

/* The states of an attempt, which its node holds. */
#define IDLE 0
#define WAITING 1
#define FORWARDED 2

/* The results. */
#define STORED 1
#define REFUSED 2
#define UNKNOWN 3

byte term;
byte lastStored;
byte lastSent;
byte attemptCount;

/* By attempt. */
byte state[ATTEMPTS];
byte batchOf[ATTEMPTS];
byte copyTerm[ATTEMPTS];
bool repeatedAfterUnknown[ATTEMPTS];

/* By batch. */
byte openCount[BATCHES + 1];
byte abandonedCopyCount[BATCHES + 1];
bool possiblyStored[BATCHES + 1];
bool acknowledged[BATCHES + 1];

/* Sets result. A copy for a leader of an earlier term is refused before this. */
inline applyCopy(batch) {
  if
#ifdef DEFECT_FORWARD_WITHOUT_SEQUENCES
  :: true ->
#else
  :: batch <= lastStored -> result = STORED
  :: batch > lastStored + 1 -> result = REFUSED
  :: else ->
#endif
     assert(batch == lastStored + 1);
     lastStored = batch;
     result = STORED
  fi
}

/* The producer receives the outcome of the attempt. */
inline finishAttempt(outcome) {
  batch = batchOf[index];
  openCount[batch]--;
  if
  :: outcome == STORED -> assert(batch <= lastStored); acknowledged[batch] = true
#ifdef DEFECT_REFUSAL_AFTER_UNKNOWN_OUTCOME
  :: outcome == UNKNOWN
#else
  :: outcome == UNKNOWN || (outcome == REFUSED && repeatedAfterUnknown[index])
#endif
     -> possiblyStored[batch] = true
  :: else
  fi;
  assert(openCount[batch] > 0 || acknowledged[batch] || possiblyStored[batch]
         || (batch > lastStored && abandonedCopyCount[batch] == 0));
  state[index] = IDLE;
  batchOf[index] = 0;
  repeatedAfterUnknown[index] = false;
  batch = 0
}

/* The producer sends the next batch, or repeats an unacknowledged one. */
active proctype Producer() {
  byte batch;
end:
  do
  :: atomic {
       attemptCount < ATTEMPTS ->
       select (batch : 1 .. BATCHES);
       if
       :: batch <= lastSent + 1 && !acknowledged[batch] ->
          lastSent = (batch > lastSent -> batch : lastSent);
          batchOf[attemptCount] = batch;
          state[attemptCount] = WAITING;
          openCount[batch]++;
          attemptCount++
       :: else
       fi;
       batch = 0
     }
  od
}

active [ATTEMPTS] proctype Attempt() {
  byte index = _pid - 1;
  byte batch;
  byte result;
end:
  do
  :: atomic {
       state[index] == WAITING ->
       if
       :: copyTerm[index] = term
       :: term > 0 -> copyTerm[index] = term - 1
       fi;
       state[index] = FORWARDED
     }
  :: atomic { state[index] == WAITING -> finishAttempt(REFUSED) }
  :: atomic {
       state[index] == FORWARDED ->
       if
       :: copyTerm[index] == term -> applyCopy(batchOf[index])
       :: else -> result = REFUSED
       fi;
       if
       :: copyTerm[index] != term -> state[index] = WAITING
       :: finishAttempt(result)
       fi;
       copyTerm[index] = 0;
       result = 0
     }
  :: atomic {
       /* The link, the node or the producer gives up. The copy can still be stored, in any term. */
       state[index] == FORWARDED ->
       abandonedCopyCount[batchOf[index]]++;
       copyTerm[index] = 0;
       if
       :: !repeatedAfterUnknown[index] -> repeatedAfterUnknown[index] = true; state[index] = WAITING
       :: finishAttempt(UNKNOWN)
       fi
     }
  od
}

active proctype Cluster() {
  byte batch;
  byte result;
end:
  do
  :: atomic { term < FAILOVERS -> term++ }
  :: atomic {
       select (batch : 1 .. BATCHES);
       if
       :: abandonedCopyCount[batch] > 0 -> abandonedCopyCount[batch]--; applyCopy(batch)
       :: abandonedCopyCount[batch] > 0 -> abandonedCopyCount[batch]--
       :: else
       fi;
       batch = 0;
       result = 0
     }
  od
}
