# A negative timestamp or a well compressed batch ended the mirror at every start

**Found by** a model-made test of release 0.4, and for the memory by a model-made review.

**How it showed.** "Invalid negative timestamp" for a batch that had to be encoded again. A batch of 0.8 MB with the same document 150 times, or a record of 150 MB of zeros, exhausted the heap.

**Cause.** Kafka's builder refuses timestamps that its brokers store. The converter decoded whole batches, also to find the last record, and kept all parts of a divided one, which compress worse than the whole.

**Fix.** `RecordStream` reads records in pieces of 8 KiB, and the converter copies their encoded bodies. A conversion ends once it has written four times the fetched bytes, and the next fetch continues inside the batch.

**Cost.** Such a batch is fetched and decompressed once per part. The formats before Kafka 0.11 are still decoded whole.

**Tests.** `BatchConverterTest`, and `negative_timestamp_in_divided_batch` and `batches_larger_than_heap` of `cases/mirror_reports.py`.

A model-made test of the fix found a cleaned batch whose large record exceeded the limit under Kafka's Snappy encoder. A cleaned batch that begins and ends with a record now keeps its bytes (`cases/mirror_false_failures.py`).
The [times](mirror-outdated-source-node.md) of the conversion are within 7% of those of 0.4.
