"""Arguments: BOOTSTRAP PRODUCER_COUNT PARTITION_COUNT RECORD_BYTES RATE SECONDS SETTINGS_JSON.

Idempotent librdkafka producers append RATE records/s in total to auth. Each uses one partition.
Prints one JSON line per second, with the acknowledged and the failed records of that second.
"""

import collections
import json
import os
import sys
import time

from confluent_kafka import Producer

producer_count, partition_count, record_bytes, rate, seconds = map(int, sys.argv[2:7])
counts, latencies = collections.Counter(), []
settings = {"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "log_level": 0}
producers = [Producer(settings | json.loads(sys.argv[7])) for _ in range(producer_count)]
value = os.urandom(record_bytes)


def record_delivery(error, message):
    counts[error.name() if error else "acknowledged"] += 1
    if not error:
        latencies.append(message.latency() or 0)


start_time, sent_count = time.monotonic(), 0
for second in range(1, seconds + 1):
    while (elapsed_seconds := time.monotonic() - start_time) < second:
        while sent_count < elapsed_seconds * rate:
            index = sent_count % producer_count
            try:
                producers[index].produce(
                    "auth", value, partition=index % partition_count, on_delivery=record_delivery
                )
            except BufferError:
                counts["queue_full"] += 1
            sent_count += 1
        for producer in producers:
            producer.poll(0)
        time.sleep(0.01)
    report = {"acknowledged": 0, "max_ms": round(1000 * max(latencies, default=0))} | counts
    print(json.dumps(report), flush=True)
    counts.clear()
    latencies.clear()
os._exit(0)
