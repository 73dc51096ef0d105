"""Streams purges its repartition topic while another instance still repeats an append to it."""

import os
import subprocess
import time

from cases.frameworks import CARD_COUNT, PARTITION_COUNT, read_records
from cases.streams_replay import move_partitions
from harness import network, wire
from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS
from harness.librdkafka import create_producer
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

INSTANCE_HOST_IDS = (11, 12)
REPARTITION_TOPIC = "counter-cards-repartition"


def start_counter(cluster, host_id):
    """Runs CardCounter.java, which has the defaults of Streams, on a machine of its own."""
    network.create_namespace(host_id)
    command = [*network.get_command_prefix(host_id), f"{os.environ['JAVA_HOME']}/bin/java"]
    command += [*JAVA_OPTIONS, "-Xmx256m", f"--class-path={os.environ['FRAMEWORK_CLASS_PATH']}"]
    command += [DRIVER_DIRECTORY / "CardCounter.java", cluster.get_bootstrap()]
    command += [cluster.directory / f"state-{host_id}", str(CARD_COUNT)]
    with (cluster.directory / f"instance-{host_id}.log").open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    cluster.before_kill.callback(process.kill)


@mark_slow
def test_lost_responses(cluster):
    """One instance gets no packet from the leader of the repartition topic for 70 s.

    In a control run that lasts 20 s, so the client's request timeout of 30 s causes no retry.
    """

    def write_numbers(count):
        for _ in range(count):
            number = len(numbers)
            numbers.append(number)
            producer.produce("input", str(number), b"key", number % PARTITION_COUNT)
        check_condition(producer.flush(60) == 0, "Appends have failed: topic=input")

    def count_totals():
        latest = {m.key(): int(m.value()) for m in read_records(cluster, "totals")}
        return sum(latest.values())

    def list_indexes(topic):
        return [f"{topic}:{index}" for index in range(PARTITION_COUNT)]

    cluster.initialize(6, 2)
    for topic in ("input", "totals", "windows"):
        cluster.create_topic(topic, PARTITION_COUNT)
    producer, numbers = create_producer(cluster), []
    for host_id in INSTANCE_HOST_IDS:
        start_counter(cluster, host_id)
    write_numbers(100)
    wait_until("the input is counted", lambda: count_totals() == len(numbers), 120, 2)
    topics = ["input", "totals", "windows", "counter-total-changelog", "counter-window-changelog"]
    move_partitions(cluster, sum(map(list_indexes, topics), wire.OFFSETS_PARTITIONS), 1)
    move_partitions(cluster, list_indexes(REPARTITION_TOPIC), 2)
    write_numbers(100)
    wait_until("the input is counted", lambda: count_totals() == len(numbers), 120, 2)
    time.sleep(10)
    leader_id = cluster.get_leader(2).node_id
    network.set_rules([network.create_drop_rule([leader_id], INSTANCE_HOST_IDS[:1])])
    write_numbers(100)
    time.sleep(20 if cluster.is_control else 70)
    network.set_rules([])
    log_event(f"the link works again: {cluster.list_partitions(REPARTITION_TOPIC)}")
    write_numbers(100)
    start_time = time.monotonic()
    poll_until(lambda: count_totals() >= len(numbers), 330, 3)
    log_event(f"delay_seconds={time.monotonic() - start_time:.0f}")
    time.sleep(35)
    check_equal(f"total_count={count_totals()}", f"total_count={len(numbers)}")
