# Idempotent kafkajs fails permanently after a conflict of sequences (partly open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** Every later call fails with `OUT_OF_ORDER_SEQUENCE_NUMBER`. No acknowledged record was lost.

**Causes.** After any error, kafkajs takes back the sequences of all partitions of its call, and it never begins a new epoch.

| Trigger | Cause | State |
| --- | --- | --- |
| One oversized record beside valid ones | The valid batches were stored | Fixed: a forwarded request with a refused batch stores none of its idempotent batches. Its response begins with the cause, because kafkajs reports only the first error, and at first retried without end (`kafkajs_refused_calls`) |
| Concurrent calls at a change of its node | Calls run at two nodes at once, and one is stored although it fails | Open |
| Records without keys, and a kill | Each retry runs the partitioner again, so stored records go to other partitions, twice | Open; no partition can see the duplicate |
| A recreated topic | An unknown producer above sequence 0 counts as a gap | Open |
| An expired and dropped producer whose batches are deleted | The same. librdkafka fails one round of records, and continues | Open |

**Left to try.** Accept the lowest sequence that a producer without state has offered for the gap timeout. Accepting it at once would let a batch overtake its predecessor. For the conflicts, continue kafkajs's
sequences from a batch whose records are not stored.

**Cost of the fix.** A retriable refusal of one partition delays the others of its call, which kafkajs repeats anyway.

**Tests.** `kafkajs_sequences.calls_after_oversized_record`. The other cases of that module and of `dropped_producers` are expected to fail.
