# The default heap fits 50,000 clients

## The problem

50,000 producers that use all 300 partitions of a group make 15 million pairs. The default heap ended at 4 GiB, which allows 8.4 million pairs and 27,962 connections.
A model-made stress test, scaled by 1/32, had 70% of its appends refused.

## Options

| Option | Verdict |
| --- | --- |
| Count 256 bytes per pair instead of 512 | A pair needs 109 bytes, 72 more after a capture, and 31 in each copy of a snapshot, and catch-ups can exceed the limit by 75%. No room would remain, and connections would still not fit. Not built |
| Keep producer state on disk | A lookup would be on the path of every append. Not built |
| A quarter of the memory up to 8 GiB | Chosen. No limit changes its ratio to the heap |

## Measured

One JVM with a heap of 8,000 MiB and the server's collector held 300 partitions with 50,000 producers each, with five batches per producer. Times are CPU time on a busy machine, three rounds.

| Step | Result | Thread |
| --- | --- | --- |
| Live heap | 1,562 MiB | |
| Snapshot | 440 MiB | |
| Encoding | 1.4 to 2.0 s | Manifest or snapshot |
| Decoding | 2.0 to 2.1 s | Snapshot; it was the node thread |
| Copying all tables after a capture | 100 to 105 ms, in 300 parts | Node |

The encoding is too close to a capture's timeout of 5 s, which therefore rises by 1 µs per pair.
A partition kept at most 8,192 idle rows and 32,768 expired producers, so with 50,000 the leader would have searched the log for the rest. It now keeps 65,536 expired ones.

## Not solved

Each checkpoint writes the whole 440 MiB, and the copies after its capture delay appends. No node has been run with 50,000 connections, because the test machine allows 20,000 files per process.

## Cost

A machine with over 16 GiB gives a node up to 4 GiB more, which it touches at the start.
