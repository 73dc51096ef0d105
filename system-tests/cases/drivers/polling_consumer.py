"""Arguments: BOOTSTRAP LARGE_BYTES. Needs kafka-python 2.0.2, whose defaults it uses.

Two partitions of auth get 100 small records/s, and then one large record each. The consumer polls
once per second. Prints the partitions in which it has not passed that record after 30 s.
"""

import itertools
import sys
import threading
import time

import kafka

servers = sys.argv[1].split(",")
producer = kafka.KafkaProducer(bootstrap_servers=servers, acks="all", retries=1000)
consumer = kafka.KafkaConsumer(
    "auth", bootstrap_servers=servers, group_id="settlement", auto_offset_reset="earliest"
)
last_offsets, large_offsets = {}, {}


def send_small_records():
    for partition in itertools.cycle((0, 1)):
        producer.send("auth", b"x" * 100, partition=partition)
        time.sleep(0.01)


def consume_records(duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for partition, records in consumer.poll(timeout_ms=500).items():
            last_offsets[partition.partition] = records[-1].offset
        time.sleep(1)


threading.Thread(target=send_small_records, daemon=True).start()
consume_records(8)
for index in (0, 1):
    future = producer.send("auth", b"y" * int(sys.argv[2]), partition=index)
    consume_records(8)
    large_offsets[index] = future.get(timeout=10).offset
consume_records(30)
print([index for index in (0, 1) if last_offsets.get(index, -1) < large_offsets[index]], flush=True)
