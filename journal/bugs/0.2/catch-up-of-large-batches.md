# A slow catch-up never copied a large batch

Found by a model-made test of the storage on real processes.

**Symptom.** With records of 1 MB and `max_transfer_rate 64K`, `node replace` had copied nothing after 200 s, and the learner logged
`Catch-up stalled` every 10 s.

**Cause.** A block is verified and stored only as a whole, and a catch-up counted only stored bytes as progress. After 10 s it
cancelled its download, which discarded the received parts of the block.

**Fix.** The received parts of a split read lower the download's remaining bytes. The repetition of a failed chunk is not split, so
a source with a corrupt block cannot keep a stalled catch-up alive.

**Cost.** None.

**Tests.** `DownloadMemoryTest.partsOfOneBlockCountAsProgress`, and the case `operations.slow_copy_of_large_batches`.
