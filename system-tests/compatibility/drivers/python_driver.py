"""kafka-python. client_run.py describes the arguments and the output."""

import logging
import os
import sys

from kafka import KafkaConsumer, KafkaProducer, TopicPartition

# Only so that a loaded machine does not fail the start.
STARTUP_SETTINGS = {"api_version_auto_timeout_ms": 60_000}


def report_delivery(metadata):
    print(f"delivered to partition {metadata.partition} (offset {metadata.offset})", flush=True)


def report_failure(error):
    logging.error("Delivery failed: %r", error)
    os._exit(1)


def produce_records(bootstrap_servers, topic):
    # The default of 0 retries fails a record on every change of its leader.
    producer = KafkaProducer(bootstrap_servers=bootstrap_servers, retries=1000, **STARTUP_SETTINGS)
    for line in sys.stdin.buffer:
        key, value = line.rstrip().split(b":")
        producer.send(topic, value, key).add_callback(report_delivery).add_errback(report_failure)
    producer.flush()


def consume_records(bootstrap_servers, topic):
    for record in KafkaConsumer(
        topic,
        bootstrap_servers=bootstrap_servers,
        group_id=topic,
        auto_offset_reset="earliest",
        **STARTUP_SETTINGS,
    ):
        print("consumed", record.partition, record.offset, record.key.decode(), flush=True)


def print_committed_sum(bootstrap_servers, topic):
    consumer = KafkaConsumer(
        bootstrap_servers=bootstrap_servers,
        group_id=topic,
        enable_auto_commit=False,
        **STARTUP_SETTINGS,
    )
    indexes = consumer.partitions_for_topic(topic) or []
    print(sum(consumer.committed(TopicPartition(topic, index)) or 0 for index in indexes))


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING, format="%(created).3f %(name)s %(message)s")
    modes = {
        "produce": produce_records,
        "consume": consume_records,
        "committed": print_committed_sum,
    }
    modes[sys.argv[1]](sys.argv[2], sys.argv[3])
