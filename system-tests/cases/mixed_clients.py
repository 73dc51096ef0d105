"""A producer and a consumer of each client run through operations and faults.

A producer sends record NUMBER to partition NUMBER % 4 until it reads a line, and prints
`ok NUMBER OFFSET` or `KIND NUMBER REASON`. A consumer prints `consumed PARTITION OFFSET KEY`.
"""

import collections
import itertools
import json
import os
import random
import sys
import time

from harness import network
from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS, Driver, build_go_program
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import ROOT_DIRECTORY, log_event, poll_until, wait_until

COMPATIBILITY_DIRECTORY = ROOT_DIRECTORY / "system-tests/compatibility" / "drivers"


def create_commands(cluster):
    """Returns the commands of the producer and of the consumer by topic."""
    bootstrap = cluster.get_bootstrap()
    java = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS, "-cp"]
    stock_java = [*java, os.environ["KAFKA_CLASS_PATH"]]
    appender = [*java, os.environ["CLIENT_CLASS_PATH"], DRIVER_DIRECTORY / "NumberedAppender.java"]
    java_consumer = [*stock_java, COMPATIBILITY_DIRECTORY / "JavaDriver.java", "consume"]
    kafkajs = ["node", DRIVER_DIRECTORY / "kafkajs_awaiting_producer.js"]
    kafkajs_consumer = ["node", COMPATIBILITY_DIRECTORY / "kafkajs_driver.js", "consume"]
    sarama_source = cluster.directory / "sarama_driver.go"
    sarama_source.write_bytes((COMPATIBILITY_DIRECTORY / sarama_source.name).read_bytes())

    def create_python_commands(library, interpreter=sys.executable):
        prefix = [interpreter, "-I", DRIVER_DIRECTORY / "numbered_client.py"]
        return [*prefix, f"produce_with_{library}"], [*prefix, f"consume_with_{library}"]

    clients = {
        "java_idempotent": (
            [*stock_java, DRIVER_DIRECTORY / "NumberedProducer.java"],
            java_consumer,
            {},
        ),
        "library_idempotent": (appender, java_consumer, {}),
        "librdkafka": (*create_python_commands("librdkafka"), {}),
        "librdkafka_idempotent": (
            *create_python_commands("librdkafka"),
            {"enable.idempotence": True},
        ),
        "python": (*create_python_commands("python"), {}),
        "python_idempotent": (*create_python_commands("python"), {"enable_idempotence": True}),
        "python_2_0": (*create_python_commands("python", "/usr/bin/python3"), {"retries": 1000}),
        "kafkajs": (kafkajs, kafkajs_consumer, {}),
        "kafkajs_idempotent": (kafkajs, kafkajs_consumer, {"idempotent": True}),
        "sarama": (
            [build_go_program(cluster, "sarama_numbered_producer.go")],
            [build_go_program(cluster, str(sarama_source)), "consume"],
            {},
        ),
    }
    return {
        topic: (
            [*producer, bootstrap, topic, json.dumps(settings)],
            [*consumer, bootstrap, topic, "{}"],
        )
        for topic, (producer, consumer, settings) in clients.items()
    }


def read_output(cluster, name):
    lines = (cluster.directory / f"{name}.out").read_text().split("\n")[:-1]
    return [line.split(" ", 2) for line in lines]


def read_consumed_offsets(cluster, topic):
    offsets = collections.defaultdict(list)
    for fields in read_output(cluster, f"{topic}-consumer"):
        if fields[0] == "consumed":
            offsets[int(fields[1])].append(int(fields[2].split()[0]))
    return offsets


def count_violations(cluster, topic):
    logs = collections.defaultdict(list)
    counts = collections.Counter()
    for message in read_partitions(cluster, topic, range(4), 30):
        if not message.error():
            counts["gap"] += message.offset() != len(logs[message.partition()])
            logs[message.partition()].append(int(message.value()))
    stored = collections.Counter(itertools.chain(*logs.values()))
    notes = collections.Counter()
    for kind, number_text, detail in read_output(cluster, f"{topic}-producer"):
        number = int(number_text)
        if kind != "ok":
            notes[f"{kind} {detail[:90]}"] += 1
            counts[kind] += kind == "wrong_read" or (kind == "refused" and number in stored)
        elif number not in stored:
            counts["lost"] += 1
        elif detail not in ("None", "-1001"):
            counts["wrong_offset"] += logs[number % 4][int(detail) : int(detail) + 1] != [number]
    order_counts = counts if topic.endswith("idempotent") else notes
    order_counts["duplicate"] = stored.total() - len(stored)
    consumed = read_consumed_offsets(cluster, topic)
    for partition, numbers in logs.items():
        order_counts["inversion"] += sum(a > b for a, b in itertools.pairwise(numbers))
        counts["unconsumed"] += len(set(range(len(numbers))) ^ set(consumed[partition]))
        for previous, offset in itertools.pairwise(consumed[partition]):
            if offset != previous + 1:
                notes[f"consumer seek {partition}: {previous} to {offset}"] += 1
    log_event(f"{topic=} stored_count={stored.total()} {dict(+counts)} notes={dict(+notes)}")
    return dict(+counts)


def check_clients(cluster, node_count, run_scenario):
    """A control run waits 10 s instead of calling run_scenario."""

    def start_driver(name, command):
        path = cluster.directory / f"{name}.out"
        return Driver(*command, stdout=path.open("w"), stderr=path.with_suffix(".log").open("w"))

    def count_consumed(topic):
        return sum(len(set(offsets)) for offsets in read_consumed_offsets(cluster, topic).values())

    cluster.initialize(node_count, 3)
    commands, producers, consumers = create_commands(cluster), {}, {}
    for topic, (producer_command, consumer_command) in commands.items():
        cluster.create_topic(topic, 4)
        producers[topic] = start_driver(f"{topic}-producer", producer_command)
        consumers[topic] = start_driver(f"{topic}-consumer", consumer_command)
    wait_until("all consumers have records", lambda: all(map(count_consumed, commands)), 40)
    if cluster.is_control:
        time.sleep(10)
    else:
        run_scenario(list(commands))
    violations = {}
    for topic, producer in producers.items():
        if producer.poll() is None:
            producer.write_line()
        else:
            violations[f"{topic}-producer"] = "exited"
    poll_until(lambda: all(producer.poll() is not None for producer in producers.values()), 45)
    poll_until(lambda: all(count_consumed(t) >= cluster.count_records(t) for t in commands), 60)
    violations |= {t: counts for t in commands if (counts := count_violations(cluster, t))}
    check_no_exit(cluster)
    check_equal(violations, {})


def move_partitions(cluster, topics, group_id):
    partitions = [f"{topic}:{index}" for topic in topics for index in (0, random.randint(1, 3))]
    partitions += [f"__consumer_offsets:{index}" for index in range(16)]
    cluster.run_command(f"move {' '.join(partitions)} --to-group {group_id} --wait")


@mark_slow
def test_operations(cluster):
    """A rolling restart, moves, a growth and a shrink."""

    def run_scenario(topics):
        for node_id in (1, 2, 3):
            cluster.run_command(f"node maintenance start {node_id} --wait")
            cluster.stop_nodes([node_id])
            cluster.start_nodes([node_id])
            cluster.run_command(f"node maintenance stop {node_id} --wait")
            move_partitions(cluster, topics, node_id)
            cluster.wait_until_healthy()
        cluster.add_nodes([4, 5])
        cluster.run_command("resize --groups 5 --yes --wait")
        cluster.run_command("resize --groups 2 --retire-nodes 1 2 --yes --wait")
        cluster.stop_nodes([1, 2])
        time.sleep(5)

    check_clients(cluster, 3, run_scenario)


def check_faults_during_moves(cluster, faults):
    """Each fault begins at a random time during a move."""

    def run_scenario(topics):
        for fault in faults * 2:
            partitions = [f"{topic}:{random.randrange(4)}" for topic in topics]
            partitions += [f"__consumer_offsets:{index}" for index in random.sample(range(16), 6)]
            node_id = cluster.get_leader(random.randint(1, 3)).node_id
            move = f"move {' '.join(partitions)} --to-group {random.randint(1, 3)}"
            cluster.try_command(move)
            time.sleep(random.random() * 0.2)
            log_event(f"{fault=} {node_id=} time={time.time():.1f}")
            if fault == "pause":
                cluster.nodes[node_id].pause_process()
                time.sleep(7)
                cluster.nodes[node_id].resume_process()
            elif fault == "cut":
                cluster.cut_links([node_id])
                time.sleep(8)
                network.set_rules([])
            else:
                node_ids = list(cluster.nodes) if fault == "kill_all" else [node_id]
                (cluster.stop_nodes if fault == "stop" else cluster.kill_nodes)(node_ids)
                cluster.start_nodes(node_ids)
            time.sleep(4)
            cluster.wait_until_healthy()

    check_clients(cluster, 4, run_scenario)


@mark_slow
def test_faults_during_moves(cluster, monkeypatch):
    monkeypatch.setenv("EXPECTS_TOTAL_OUTAGE", "1")
    check_faults_during_moves(cluster, ("kill", "pause", "cut", "stop", "kill_all"))


@mark_slow
def test_faults_of_one_node_during_moves(cluster):
    """A majority keeps running, so the Sarama consumer does not retry ErrOutOfBrokers."""
    check_faults_during_moves(cluster, ("kill", "pause", "cut", "stop"))
