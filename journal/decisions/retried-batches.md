# Retried batches: compare the records, and refuse everything else

**Problem.** With sequences 0-2 stored, a batch with 0-9 got `DUPLICATE_SEQUENCE_NUMBER`, because only its first sequence
was compared. Clients report that code as a success. Sarama forms new batches after a disconnection, so it lost records
in leader kills. Every tested client, and the simulator's, had repeated identical batches.

| Option for a batch that overlaps stored sequences | Result |
| --- | --- |
| Store the new suffix | Not built. A response has one base offset, which is wrong if another producer appended in between |
| `DUPLICATE_SEQUENCE_NUMBER` if all its sequences are stored | Not built. Sarama then reports offset 0, which is the likely cause of the 156 wrong offsets below |
| Acknowledge a part of a retained batch with its offset | Not built. It assumes that a sequence names one record, but kafkajs reuses sequences after an error |
| **`OUT_OF_ORDER_SEQUENCE_NUMBER` unless both sequences match**, as Kafka does | Chosen. Sarama fails records, 7,494 in six kills, and the application must replace its producer |

My first plan was the third option. Its assumption is also wrong for an exact match: one-record batches always match, so
a reused sequence gets the offset of another record. So would a producer ID that a recovered group issues again.

| Option for an exact match | Result |
| --- | --- |
| Compare the batch's CRC | Refuses correct retries: Sarama sets new timestamps when it rebuilds a batch |
| Keep a digest of the records in the producer state | Hashes every append, adds 20 bytes to a row of 64, and changes the format (calculated) |
| **Read the stored batch and compare keys, values and headers** | Chosen. Only retries pay, and no format changes |

Equal bytes are compared on the node thread. Other batches are parsed by a validation thread, because they can be
compressed. A retry whose original cannot be read gets `REQUEST_TIMED_OUT`. That includes an original that retention has
deleted. At first the sequences alone decided there, and the checkers skipped the case, so other records were
acknowledged. A refusal would make a correct client store the batch again under a new epoch. The price of the timeout is
that a correct retry of a deleted batch blocks its partition until the delivery timeout. Only the digest would avoid that.

**A sequence after its producer has expired.** Kafka accepts any sequence from a producer without state
(`ProducerAppendInfo.checkSequence`). We keep `UNKNOWN_PRODUCER_ID`. I expected the cost of accepting to be a rare
duplicate, which would have been tolerable, since the Java client resends under a new epoch anyway. It is a loss: batch
n is refused, for example by a node that does not lead yet, and n+1 is accepted. Batch n can then never be stored, and
librdkafka reports it as delivered, because it infers that from the success of n+1 (seen in `independent-check.md`).
This is reasoning; the alternative was not built. The price of refusing is a failed record in kafka-python, and a fatal
error in librdkafka if the batch was a retry. It is rarely paid, because no producer expires unless its partition has
1,024 of them or its node is short of memory. Our client now resends under a new epoch if every attempt was refused.

**The highest timestamp.** Sarama before 1.45.1 leaves that header field unset, so lookups skipped its batches. The
validator already parses each record, so it computes the field, and rewrites it and the CRC only if it differs. Batches
that the first release stored keep their header. The index cannot find them: it has only the running maximum of that field per
block and per segment, so an unset field after any set one leaves no trace.

| Option for the old batches | Result |
| --- | --- |
| Correct the indexes | Not built. It changes footers, whose checksums are replicated state that all copies must match |
| Scan only the segments whose maximum is -1 | Not built. It misses mixed segments |
| Scan everything after the upgrade, and replicate the results | Not built. Every cluster would read all its data, also one that never looks up a timestamp |
| **A lookup parses the old segments before its match, and the node saves a summary of each** | Chosen. The price is a slow first lookup on each node, also if all headers are correct |

A partition records where its old batches end: at 0 if it is created at format version 2, and otherwise at its first step of ages.
A marker in each append would be exact, but adds work to the append path. The first release stored 2 GB of uncompressed records
without the field, and then answered a lookup in the last batch with offset -1. The new one found it in 8.6 s, again in 0.05 s, and in
0.4 s after a restart, in one run of `kcat -Q` each at load 75 on 32 cores. Without the scan, `UnvalidatedTimestampTest` gets offset 83 for 0.

| Fault | Test | Before the fix |
| --- | --- | --- |
| Sarama 1.22.1, six leader kills, 7 to 9 records per batch | `system-tests/compatibility/run sarama` | Of 359,426 acknowledged records, 9,812 lost and 156 with a wrong offset. Now 0 and 0 of 338,479 |
| Overlapping retry | `ProduceTest.overlappingRetryAndItsSuccessorsAreRefusedPermanently` | `DUPLICATE_SEQUENCE_NUMBER` |
| Other records under equal sequences | `ProducerScenarioTest.otherRecordsUnderStoredSequencesAreRefused` | Acknowledged at offset 40 |
| The same after retention | `ProducerScenarioTest.retryOfBatchThatRetentionDeletedHasUnknownOutcome` | Acknowledged at offset 0 |
| Overlapping and reused sequences, in random seeds | Defects `acknowledge-overlapping-retry` and `acknowledge-reused-sequences` | Each fails the second seed |
| Our client after an expiry | `ProducerTest.resendsUnderANewEpochAfterItsStateHasExpired` | Refused |
| Unset highest timestamp | `BatchValidatorTest.maxTimestampIsComputedFromTheRecords` | -1 |
