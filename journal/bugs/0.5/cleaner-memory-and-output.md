# One valid batch stopped every leader of a compacted topic

**Found** by three model-made tests of release 0.4, independently.

**Symptom.** A zstd batch of 0.8 MB with the same document for 80 keys, and one superseded record, ended the leader at the first pass: with `Frame too large` at any heap, or with `OutOfMemoryError` at 256 MiB. Its successor followed,
also after each restart. One record of 66 MB in a batch of 2 kB did the same. A record that its producer had compressed better than the cleaner could (librdkafka's Snappy, or zstd at level 12) ended every pass at that batch, and `status` showed nothing.

**Cause.** The cleaner held each record about four times, cut batches at 768 KiB of uncompressed records, compressed each part alone, and proposed all parts of a read as one entry.

| Option | Result |
| --- | --- |
| Keep such a batch, and finish the pass | Wrong. The old value stays, later passes map only new keys, its tombstone expires, and the key returns |
| Keep every batch above a constant decompressed size, and all later tombstones | Safe, but none of the batches above would ever be cleaned |
| **Stream the records, compress them together, and do not finish a pass that had to keep a batch** | All of the batches above are cleaned. An unfinished pass was already a safe state, so the fallback needs no format and no agreement between leaders |

**Fix.** `RecordReader` hashes a key and skips a value without holding either. `BatchRewriter` streams the kept records into one compressor, whose output is cut off at the limit of a batch and at twice the original. It then tries a high level, and then halves the records.
If nothing fits, the batch stays, the pass cleans the rest and ends without `Finish`, so no later tombstone begins to age. `status --problems` reports that and every other stalled pass as `compaction_stalled`. An entry has at most `maxEntryBytes`, or one batch.

**Wrong guesses.**

- Snappy blocks of 64 KiB, as librdkafka writes, were not enough: the library still exceeded 1 MiB where librdkafka took 0.8 MB. `SnappyEncoder` is the high level that the library lacks.
- The library's zstd stream does not declare the size of its content. With the first version of the fix, librdkafka at its defaults could not read the cleaned batch of 64 MiB, because it guesses the size by tripling. `ZstdEncoder` declares it.
- The first high levels kept LZ4 blocks of 64 KiB. A model-made test of the fix showed that one batch of equal values from Sarama, whose blocks have 4 MiB, then exceeded twice its size and stalled the cleaner. The high levels now reach
  back 4 MiB with LZ4 and Snappy, and 8 MiB with zstd.

**Cost.** A changed batch is decompressed three times instead of once. A cleaned segment can have twice the size of its input. Behind a batch that must stay whole, tombstones stay, and a pass runs every 10 minutes and maps only as many keys as fit the map.
The pass over the batch of 80 documents takes 0.5 s and writes 0.85 MB. One over 100 MB without compression (`scripts/cleaner-speed --megabytes 100 --keys 40000`) took 3.7 s on 0.4 and 4.5 s with this fix
and the [pacing by members](cleaner-and-catch-up.md). That is one run each, on an overloaded machine whose append latency doubled between the two, so it shows no more than the order of magnitude.

**Tests.** `RecordFilterTest` runs passes with the real codecs, and bounds allocation and output. The cases of `cleaner_batches` and `cleaner_lz4_blocks` run on real processes.
