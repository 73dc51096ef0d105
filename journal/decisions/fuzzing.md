# Fuzzing the parsers

**Problem.** The parsers that we wrote had only seen inputs that their authors thought of, and random byte changes that
a checksum rejects before any parsing starts.

**Method.** Jazzer 0.30.0, in the module `fuzz`. It is a module of its own because Jazzer's agent instruments the whole
test JVM and takes 5 s to start. The seeds come from the product's encoders, so they follow format changes. Each file
format has two targets: one damages valid files and requires the original contents or a report of the damage, and one
gives the fuzzer's bytes a valid checksum, to reach the code behind it. Codecs are found by reflection, so a new
endpoint is covered without a change. Each target ran for 60 s on one core of a busy 32-core machine.

| Target | Executions | Findings |
| --- | --- | --- |
| Client requests, through a socket | 44,019 | None |
| Record batches, compared with Kafka's decoder | 11,768,976 | None |
| Peer frames, handshake and message header | 1,973,460 | None |
| All codecs | 2,735,459 | None |
| WAL, damaged | 606,349 | None |
| WAL batch, valid checksum | 1,159,602 after the fix | 1 |
| Manifest and registry, damaged | 571,145 | None |
| Manifest and registry, valid checksum | 576,264 after the fixes | 2, 3 |
| Segment file and inventory, damaged | 895,252 | None |
| Inventory, valid checksum | 912,321 after the fix | 4 |
| Segment footer, valid checksum | 11,481,139 after the fixes | 5, 6 |

**Findings.** All need a valid checksum over wrong bytes, that is, a defect or a memory error in the writer. Findings 2,
4 and 5 came from the seeds and the empty input, and the others within 415 executions.

1. A record length beyond its WAL batch ended the recovery with `BufferUnderflowException`. It now counts as lost writes.
2. An undecodable manifest or registry ended the recovery with an unchecked exception. It now counts as lost writes.
3. A manifest with the right replica ID and another group ID hid the absence of the real one.
4. An undecodable inventory ended the start, although its second copy was intact.
5. An empty footer threw `NegativeArraySizeException`.
6. A footer's block positions were trusted, so a read could be sized by them. They are now checked against the segment's
   size and end offset. The first version of that check refused a segment without batches, which the transfer tests use.

**Limits.** The request target makes a connection per input and is by far the slowest, so its minute is shallow. Peer
messages are decoded but not passed to a running node: peers are trusted, and a well-formed message with false contents
can stop one.
