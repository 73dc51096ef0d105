"""Arguments: BOOTSTRAP MODE. A kafka-python client of auth that prints a line per record."""

import os
import sys
import time

import kafka

servers, mode = sys.argv[1].split(","), sys.argv[2]
deadline = time.monotonic() + 120
if mode == "producer":
    producer = kafka.KafkaProducer(bootstrap_servers=servers, acks="all", retries=1000)
    while time.monotonic() < deadline:
        print(producer.send("auth", b"x", partition=0).get().offset, flush=True)
        time.sleep(0.5)
else:
    group = f"group-{os.getpid()}" if mode == "member" else None
    consumer = kafka.KafkaConsumer(
        "auth", bootstrap_servers=servers, group_id=group, auto_offset_reset="earliest"
    )
    while time.monotonic() < deadline:
        for records in consumer.poll(timeout_ms=500).values():
            print(records[-1].offset, flush=True)
