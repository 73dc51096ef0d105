# Sarama could not read a partition with a zstd batch

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** It got `UNSUPPORTED_COMPRESSION_TYPE`, and not even the earlier gzip records. On Kafka it reads all.

**Cause.** Responses below Fetch 10 were refused if they had a zstd batch. Sarama decodes zstd, but sends Fetch 4.

**Fix.** The check is deleted.

**Cost.** A client without zstd fails with an error of its own.

**Tests.** `codecs_of_old_clients.sarama_reads_zstd`. `FetchTest.zstdIsServedInVersionsThatPredateIt` replaces the test of the refusal.
