# Idempotent kafkajs fails permanently after a conflict of sequences (partly open)

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** Every later call fails with `OUT_OF_ORDER_SEQUENCE_NUMBER`. No acknowledged record was lost.

**Causes.** After any error, kafkajs takes back the sequences of all partitions of its call, and it never begins a new epoch.

| Trigger | Cause | State |
| --- | --- | --- |
| One oversized record beside valid ones | The valid batches were stored | Fixed: a forwarded request with a refused batch stores none of its idempotent batches. Its response begins with the cause, because kafkajs reports only the first error, and at first retried without end (`kafkajs_refused_calls`) |
| Concurrent calls at a change of its node | Calls run at two nodes at once, and one is stored although it fails | Open |
| Records without keys, and a kill | Each retry runs the partitioner again, so stored records go to other partitions, twice | Open; no partition can see the duplicate |
| A recreated topic, or a dropped producer whose batches are deleted | An unknown producer above sequence 0 counted as a gap | [Fixed](resumed-producers.md) |

**Why sequences cannot identify these retries.** `sendMessages.js` selects the partitions and takes the sequences anew at each attempt, and the encoder sets new timestamps. No error makes it request another producer ID.

- Without keys, the retry of a stored record arrives at another partition with that one's next sequence. An application that sends an equal value twice, around a lost response, causes the same bytes, and its second record must be stored.
  So no server can avoid both the duplicate and the loss.
- With concurrent calls, A is stored at sequence 10 and loses its response, while B is stored at 11 through another node. The counter falls from 12 to 11. A's retry and every new call then have sequence 11.
  Only a success advances the counter, and a success requires storing the batch, which duplicates A. The server can tell A from a new call only by comparing it with every batch whose response can have been lost.
  That is any earlier one, because A can fail 30 s after thousands of later calls have succeeded. Equal values would still be ambiguous. So a node refuses them all.

| Option for the conflict, none of them built | Why not |
| --- | --- |
| Continue the sequences from the conflicting batch | It stores A twice, and `SequenceSearch` needs rising sequences |
| The same after 30 s of permanent errors, in an epoch that the server assigns | Those errors end most pending retries, but a call can wait for a node's lock without a limit |
| Name one successor for each client | A refresh without a connection asks a random node, which names itself. It would not help after a kill |

**On Apache Kafka 4.4** (`producer_faults_on_kafka`, one run each). One request timeout stored 3 of 5 records without keys twice. Four producers with concurrent calls, and one kill of their leader,
lost 16 acknowledged records, stored 12 twice and failed 123 calls.

**Awaited calls (open).** A model that checked the promises saw the conflict without concurrent calls. The connection to the seed brokers has only the 5 retries of `new Kafka()`, so an outage of all nodes for about 8 s ends a call
whose record is stored. kafkajs takes its sequence back, and the next call has other records under it. The node cannot tell that producer from one with concurrent calls, for which the first option above stores duplicates. No fix was built.

**Cost of the first fix.** A retriable refusal of one partition delays the others of its call, which kafkajs repeats anyway.

**Tests.** `kafkajs_sequences.calls_after_oversized_record`. Its cases for records without keys, for concurrent calls and for an outage are expected to fail.
