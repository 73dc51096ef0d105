"""Every supported consumer reads across the offsets that a recovery skips."""

import os
import re
import subprocess
import sys
import time

from confluent_kafka import TopicPartition

from harness import drivers
from harness.librdkafka import create_consumer, create_producer
from harness.promise import check_equal, mark_ci, mark_slow
from harness.support import ROOT_DIRECTORY, check_condition, poll_until, wait_until

DRIVER_DIRECTORY = ROOT_DIRECTORY / "system-tests" / "compatibility" / "drivers"
FIRST_RESUME_OFFSET = 10**12
SURVIVING_KEYS, LOST_KEYS, NEW_KEYS = range(100), range(100, 200), range(200, 350)


def list_consumer_commands(cluster):
    """Returns the commands by name. Each consumes the topic of that name, in such a group."""
    java = [f"{os.environ['JAVA_HOME']}/bin/java", *drivers.JAVA_OPTIONS, "--class-path"]
    programs = {
        "java-3": [*java, os.environ["JAVA_3_CLASS_PATH"], DRIVER_DIRECTORY / "JavaDriver.java"],
        "java-4": [*java, os.environ["JAVA_4_CLASS_PATH"], DRIVER_DIRECTORY / "JavaDriver.java"],
        "kafka-python-2.0": ["/usr/bin/python3", "-I", DRIVER_DIRECTORY / "python_driver.py"],
        "kafka-python-2.3": [sys.executable, "-I", DRIVER_DIRECTORY / "python_driver.py"],
        "kafkajs": ["node", DRIVER_DIRECTORY / "kafkajs_driver.js"],
        "sarama": [drivers.build_go_program(cluster, DRIVER_DIRECTORY / "sarama_driver.go")],
    }
    servers = cluster.get_bootstrap([1, 2, 3])
    kcat = ["kcat", "-E", "-u", "-b", servers, "-f", r"consumed %p %o %k\n"]
    return {name: [*program, "consume", servers, name] for name, program in programs.items()} | {
        "kcat": [*kcat, "-X", "auto.offset.reset=earliest", "-G", "kcat", "kcat"]
    }


def create_topics_in_second_group(cluster, topics):
    cluster.initialize(6, 2)
    cluster.run_command(f"topic create {' '.join(topics)} --partitions 1")
    partitions = " ".join(f"{topic}:0" for topic in topics)
    cluster.run_command(f"move {partitions} --to-group 2 --wait --yes")


def append_keys(cluster, topics, keys):
    producer, errors = create_producer(cluster, node_ids=[1, 2, 3]), []
    for topic in topics:
        for key in map(str, keys):
            producer.produce(topic, key, key, on_delivery=lambda error, _: errors.append(error))
    check_condition(producer.flush(60) == 0 and not any(errors), f"Appends have failed: {keys=}")


def recover_second_group(cluster, survivor_id, lost_ids):
    cluster.kill_nodes(lost_ids)
    cluster.start_nodes([survivor_id])
    time.sleep(5)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")


def append_surviving_and_lost_keys(cluster, topics):
    """Returns the ID of the stopped survivor, and those of the other voters."""
    append_keys(cluster, topics, SURVIVING_KEYS)
    time.sleep(2)
    survivor_id, *lost_ids = cluster.get_group(2)["voters"]
    cluster.kill_nodes([survivor_id])
    append_keys(cluster, topics, LOST_KEYS)
    return survivor_id, lost_ids


class GroupConsumers:
    def __init__(self, cluster):
        self._directory = cluster.directory
        self._processes = []
        self._names = []

    def start_consumers(self, commands):
        self._names = list(commands)
        for name, command in commands.items():
            with open(self._directory / f"{name}.log", "a") as log:
                self._processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def kill_consumers(self):
        for process in self._processes:
            process.kill()

    def count_missing_keys(self, keys):
        """Returns the counts that are not 0, by consumer."""
        counts = {}
        for name in self._names:
            output = (self._directory / f"{name}.log").read_text()
            consumed = set(map(int, re.findall(r"consumed 0 \d+ (\d+)", output)))
            if missing := set(keys) - consumed:
                counts[name] = len(missing)
        return counts


def check_group_consumers(cluster, restarts_consumers):
    """The groups commit the end of 100 records that a recovery loses, and 150 new ones follow."""

    def get_committed_offset(name):
        consumer = create_consumer(cluster, name)
        offset = consumer.committed([TopicPartition(name, 0)], 30)[0].offset
        consumer.close()
        return offset

    names = "java-3 java-4 kafka-python-2.0 kafka-python-2.3 kafkajs sarama kcat".split()
    create_topics_in_second_group(cluster, names)
    commands, consumers = list_consumer_commands(cluster), GroupConsumers(cluster)
    get_committed_offset(names[0])
    indexes = [entry["index"] for entry in cluster.list_partitions("__consumer_offsets")]
    partitions = " ".join(f"__consumer_offsets:{index}" for index in indexes)
    cluster.run_command(f"move {partitions} --to-group 1 --wait --yes")
    node_ids = append_surviving_and_lost_keys(cluster, names)
    consumers.start_consumers(commands)
    for name in names:
        wait_until(f"{name} commits", lambda name=name: get_committed_offset(name) == 200, 120, 1)
    if restarts_consumers:
        consumers.kill_consumers()
    recover_second_group(cluster, *node_ids)
    if not restarts_consumers:
        time.sleep(15)  # Lets the consumers reach the gap at the end of the log.
    append_keys(cluster, names, NEW_KEYS)
    if restarts_consumers:
        consumers.start_consumers(commands)
    poll_until(lambda: not consumers.count_missing_keys(NEW_KEYS), 120)
    check_equal(consumers.count_missing_keys(range(NEW_KEYS.stop)), {})


@mark_slow
def test_running_group_consumers(cluster):
    check_group_consumers(cluster, restarts_consumers=False)


@mark_slow
def test_restarted_group_consumers(cluster):
    check_group_consumers(cluster, restarts_consumers=True)


@mark_ci
def test_commands_and_lookups(cluster):
    """Reads end at a gap and pass it, also after a move, and lookups find the record behind it."""

    def check_reads(expected_keys):
        kcat = ["kcat", "-C", "-e", "-q", "-b", cluster.get_bootstrap([1]), "-t", "auth"]
        outputs = {
            "read": cluster.run_command("read auth"),
            "kcat": subprocess.check_output(kcat, text=True, timeout=60),
        }
        keys = {name: list(map(int, output.split())) for name, output in outputs.items()}
        check_equal(keys, dict.fromkeys(outputs, expected_keys))

    create_topics_in_second_group(cluster, ["auth"])
    recover_second_group(cluster, *append_surviving_and_lost_keys(cluster, ["auth"]))
    check_reads([*SURVIVING_KEYS])
    timestamp_millis = int(time.time() * 1000)
    append_keys(cluster, ["auth"], NEW_KEYS)
    check_reads([*SURVIVING_KEYS, *NEW_KEYS])
    cluster.run_command("move auth:0 --to-group 1 --wait --yes")
    check_reads([*SURVIVING_KEYS, *NEW_KEYS])

    consumer = create_consumer(cluster, "lookup", {"auto.offset.reset": "error"})
    found = consumer.offsets_for_times([TopicPartition("auth", 0, timestamp_millis)], 30)
    consumer.assign([TopicPartition("auth", 0, LOST_KEYS.stop)])
    check_equal([found[0].offset, consumer.poll(30).offset()], [FIRST_RESUME_OFFSET] * 2)

    history = cluster.directory / "bench.history"
    cluster.run_command(
        "bench --topic auth --partitions 1 --rate 200 --duration 2s --warmup 0s"
        f" --history {history}"
    )
    cluster.run_command(f"verify {history}")
