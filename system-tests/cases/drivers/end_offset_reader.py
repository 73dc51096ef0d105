"""Arguments: BOOTSTRAP. Reads both partitions of auth up to their end offsets with kafka-python,
for at most 20 s. Prints whether it has reached them, and the number of records."""

import sys
import time

from kafka import KafkaConsumer, TopicPartition

partitions = [TopicPartition("auth", index) for index in range(2)]
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], auto_offset_reset="earliest")
consumer.assign(partitions)
end_offsets = consumer.end_offsets(partitions)


def has_reached_end():
    return all(consumer.position(partition) >= end_offsets[partition] for partition in partitions)


record_count, deadline = 0, time.monotonic() + 20
while not has_reached_end() and time.monotonic() < deadline:
    record_count += sum(map(len, consumer.poll(500).values()))
print(f"{end_offsets=} positions={list(map(consumer.position, partitions))}", file=sys.stderr)
print(f"reached_end={has_reached_end()} {record_count=}")
