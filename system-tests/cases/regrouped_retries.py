"""Idempotent Sarama stores each record once, at the reported offset, with every codec."""

import collections
import time

from harness import network
from harness.drivers import Driver, build_go_program
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_no_exit
from harness.support import log_event, start_thread

CODECS = ["none", "gzip", "snappy", "lz4"]


def find_violations(cluster, partition, lines):
    messages = read_partitions(cluster, "auth", [partition], 10)
    stored = {entry.offset(): entry.value().decode() for entry in messages if not entry.error()}
    results = [line.split(maxsplit=2) for line in lines]
    errors = collections.Counter(text.strip() for status, _, text in results if status == "error")
    violations = {
        "error_count": errors.total(),
        "duplicate_count": len(stored) - len(set(stored.values())),
        "wrong_offset_count": sum(
            stored.get(int(offset)) != value for status, value, offset in results if status == "ok"
        ),
    }
    suspects = [
        (value, offset, stored.get(int(offset)), value in stored.values())
        for status, value, offset in results
        if status == "ok" and stored.get(int(offset)) != value
    ]
    failed_values = [value for status, value, _ in results if status == "error"]
    log_event(f"RESULT {suspects[:10]=} {failed_values[:12]=}")
    log_event(f"RESULT {CODECS[partition]}: {len(stored)=} {len(results)=} {violations} {errors}")
    return [f"{CODECS[partition]}: {name}={count}" for name, count in violations.items() if count]


def check_lost_responses(cluster, program):
    log_event(f"RESULT leaders={[group['leader'] for group in cluster.get_status()['groups']]}")
    producers, outputs = [], []
    for partition in range(len(CODECS)):
        producers.append(Driver(program, cluster.get_bootstrap(), partition, partition))
        outputs.append([producers[-1].stdout.readline()])
        start_thread(outputs[-1].extend, producers[-1].stdout)
    for _ in range(0 if cluster.is_control else 4):
        network.set_rules([network.create_drop_rule([1, 2, 3], [network.CLIENT_ID])])
        time.sleep(2.5)
        network.set_rules([])
        time.sleep(2.5)
    if not cluster.is_control:
        cluster.kill_nodes([cluster.get_leader().node_id])
    time.sleep(8)
    for producer in producers:
        producer.write_line()
    time.sleep(3)
    check_no_exit(cluster)
    check_equal([find_violations(cluster, *entry) for entry in enumerate(outputs)], [[]] * 4)


def test_lost_responses(cluster):
    program = build_go_program(cluster, "sarama_compressing_producer.go")
    cluster.initialize(3, 1)
    cluster.create_topic("auth", len(CODECS))
    check_lost_responses(cluster, program)
