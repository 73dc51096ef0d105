"""Stock clients through second faults, while other nodes forward their appends after a failover.

A driver prints `KIND SOURCE:NUMBER PARTITION START_MILLIS END_MILLIS DETAIL` for each result. The
detail of the kind `ok` is the offset. A control run has no faults.
"""

import collections
import itertools
import os
import random
import socket
import sys
import time

from cases import frameworks, mixed_clients
from harness import network
from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS, Driver
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import RepeatingTask, log_event, poll_until, wait_until

PARTITION_COUNT = 6
GROUP_IDS = (1, 2, 3)
# The period of a failover is 4 ms per connection.
CONNECTION_COUNT = 3000
FORWARDED_APPENDS = 'flotilla_forwarded_appends_total{reason="migration"}'
FAULTS = "kill,pause,cut,isolate,stop,maintenance"


class FaultInjector:
    """Keeps idle connections to every node, which stand for other clients."""

    def __init__(self, cluster, topics, partition_count, arguments):
        self._cluster, self._random = cluster, random.Random(arguments.seed)
        self._faults = arguments.faults.split(",")
        self._partitions = [f"{t}:{index}" for t in topics for index in range(partition_count)]
        self._partitions += [f"__consumer_offsets:{index}" for index in range(16)]
        self._sockets = {}
        for node_id in cluster.nodes:
            self.open_connections(node_id)

    def open_connections(self, node_id):
        node = self._cluster.nodes[node_id]
        for connection in self._sockets.get(node_id, []):
            connection.close()
        address = node.host, node.ports["kafka"]
        self._sockets[node_id] = [
            socket.create_connection(address, 20) for _ in range(CONNECTION_COUNT)
        ]

    def inject_fault(self, fault, node_id, rules):
        cluster = self._cluster
        other_ids = [other_id for other_id in cluster.nodes if other_id != node_id]
        log_event(f"injecting {fault=} {node_id=}")
        if fault == "kill":
            cluster.kill_nodes([node_id])
        elif fault == "stop":
            cluster.stop_nodes([node_id])
        elif fault == "pause":
            cluster.nodes[node_id].pause_process()
        elif fault == "maintenance":
            cluster.try_command(f"node maintenance start {node_id}", timeout_seconds=8)
            self._maintenance_ids.append(node_id)
        elif fault == "slow_disk":
            self._tracers.append(cluster.nodes[node_id].delay_wal_syncs(300))
            time.sleep(4)
        elif fault == "move":
            partitions = self._random.sample(self._partitions, len(self._partitions) // 2)
            spec = {"type": "move", "partitions": partitions}
            spec["to_group"] = self._random.choice(GROUP_IDS)
            log_event(str(cluster.nodes[node_id].call_admin("/v1/operations", {"spec": spec}, 3)))
        elif fault != "none":
            peer_ids = {
                "cut": other_ids,
                "isolate": [*other_ids, network.CLIENT_ID],
                "link": self._random.sample(other_ids, 2),
            }[fault]
            rules += network.create_partition_rules([node_id], peer_ids)
            network.set_rules(rules)

    def run_round(self):
        cluster, rules, self._maintenance_ids, self._tracers = self._cluster, [], [], []
        leader_ids = [cluster.get_leader(group_id).node_id for group_id in GROUP_IDS]
        first_id = self._random.choice(leader_ids)
        other_ids = sorted(set(leader_ids) - {first_id} or set(cluster.nodes) - {first_id})
        self.inject_fault(self._random.choice(self._faults), first_id, rules)
        time.sleep(self._random.uniform(0.5, 3.5))
        second_fault = self._random.choice([*self._faults, "move", "link", "none"])
        self.inject_fault(second_fault, self._random.choice(other_ids), rules)
        time.sleep(self._random.uniform(1, 8))
        network.set_rules([])
        for tracer in self._tracers:
            tracer.terminate()
        for node in cluster.nodes.values():
            if node.is_paused:
                node.resume_process()
        stopped_ids = [node_id for node_id, node in cluster.nodes.items() if not node.process]
        log_event(f"ended the faults: {stopped_ids=}")
        cluster.start_nodes(stopped_ids)
        for node_id in stopped_ids:
            self.open_connections(node_id)
        for node_id in self._maintenance_ids:
            cluster.try_command(f"node maintenance stop {node_id}")
        cluster.wait_until_healthy()
        time.sleep(self._random.uniform(1, 5))
        counts = [node.read_metric(FORWARDED_APPENDS) for node in cluster.nodes.values()]
        log_event(f"healthy: forwarded_counts={counts}")

    def run_rounds(self, duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self.run_round()


def raise_connection_limits(cluster, node_count):
    for node_id in range(1, node_count + 1):
        cluster.get_node(node_id).flags["max-connections"] = 3 * CONNECTION_COUNT


def start_producers(cluster):
    java = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS, "-cp"]
    program = DRIVER_DIRECTORY / "ProfileProducers.java"
    commands = {
        "java4": [*java, os.environ["KAFKA_CLASS_PATH"], program],
        "java3": [*java, os.environ["JAVA_3_CLASS_PATH"], program],
        "librdkafka": [sys.executable, "-I", DRIVER_DIRECTORY / "profile_producers.py"],
    }
    paths = {name: cluster.directory / f"{name}.out" for name in commands}
    drivers = {
        paths[name]: Driver(
            *command,
            *(cluster.get_bootstrap(), name, PARTITION_COUNT),
            stdout=paths[name].open("w"),
            stderr=paths[name].with_suffix(".log").open("w"),
        )
        for name, command in commands.items()
    }
    wait_until("all drivers have results", lambda: all(p.stat().st_size for p in drivers), 90)
    return drivers


def count_violations(cluster, drivers):
    for driver in drivers.values():
        driver.write_line()
    poll_until(lambda: all(driver.poll() is not None for driver in drivers.values()), 100)
    violations, notes = collections.Counter(), collections.Counter()
    violations.update(f"{path.stem} hangs" for path, d in drivers.items() if d.poll() is None)
    positions, last_numbers, end_offsets = {}, {}, collections.Counter()
    for message in read_partitions(cluster, "auth", range(PARTITION_COUNT), 30):
        if not message.error():
            value, partition = message.value().decode(), message.partition()
            source, number = value.split(":")
            violations["gap"] += message.offset() != end_offsets[partition]
            violations[f"duplicate {source}"] += value in positions
            violations[f"inversion {source}"] += int(number) < last_numbers.get(
                (source, partition), -1
            )
            end_offsets[partition] = message.offset() + 1
            positions[value] = partition, message.offset()
            last_numbers[source, partition] = int(number)
    longest_waits = {}
    for path in drivers:
        for line in path.read_text().splitlines():
            kind, value, partition, start_millis, end_millis, detail = line.split(" ", 5)
            name = value.split(".")[0]
            wait = int(end_millis) - int(start_millis), int(start_millis) // 1000
            longest_waits[name] = max(wait, longest_waits.get(name, wait))
            if kind in ("query", "failed_query"):
                notes[f"{kind} {name} {'' if kind == 'query' else detail}"] += 1
            elif kind != "ok":
                violations[f"{kind} {name} {detail[:100]} stored={value in positions}"] += 1
            elif value not in positions:
                violations[f"lost {name}"] += 1
            elif int(detail) < 0:
                notes[f"no offset {name}"] += 1
            else:
                is_wrong = positions[value] != (int(partition), int(detail))
                violations[f"wrong offset {name}"] += is_wrong
    log_event(f"stored_count={len(positions)} notes={dict(notes)}")
    log_event(f"longest waits in ms, with their start: {longest_waits}")
    return dict(+violations)


@mark_slow
def test_idempotent_producers(cluster, create_arguments):
    arguments = create_arguments(seed=1, duration=180, faults=FAULTS, nodes=5)
    raise_connection_limits(cluster, arguments.nodes)
    cluster.initialize(arguments.nodes, len(GROUP_IDS))
    cluster.create_topic("auth", PARTITION_COUNT)
    injector = FaultInjector(cluster, ["auth"], PARTITION_COUNT, arguments)
    drivers = start_producers(cluster)
    time.sleep(5)
    injector.run_rounds(0 if cluster.is_control else arguments.duration)
    violations = count_violations(cluster, drivers)
    check_no_exit(cluster)
    check_equal(violations, {})


@mark_slow
def test_all_libraries(cluster, create_arguments, monkeypatch):
    arguments = create_arguments(seed=1, duration=180, faults=FAULTS, nodes=4)
    monkeypatch.setenv("EXPECTS_TOTAL_OUTAGE", "1")
    raise_connection_limits(cluster, arguments.nodes)

    def run_scenario(topics):
        FaultInjector(cluster, topics, 4, arguments).run_rounds(arguments.duration)

    mixed_clients.check_clients(cluster, arguments.nodes, run_scenario)


@mark_slow
def test_streams(cluster, create_arguments):
    def read_counts():
        return {m.key().decode(): int(m.value()) for m in frameworks.read_records(cluster, "totals")}

    def write_number():
        producer.write_number(next(numbers))
        time.sleep(0.005)

    arguments = create_arguments(seed=1, duration=180, faults=FAULTS, nodes=4)
    raise_connection_limits(cluster, arguments.nodes)
    cluster.initialize(arguments.nodes, len(GROUP_IDS))
    topics, card_count = ["input", "totals", "windows"], frameworks.CARD_COUNT
    for topic in topics:
        cluster.create_topic(topic, frameworks.PARTITION_COUNT)
    producer, numbers = frameworks.NumberProducer(cluster, "input"), itertools.count()
    writer = RepeatingTask("writer", write_number)
    program, state_directory = DRIVER_DIRECTORY / "CardCounter.java", cluster.directory / "state"
    frameworks.start_framework(
        cluster, program, cluster.get_bootstrap(), state_directory, str(card_count)
    )
    wait_until("Streams has output", lambda: cluster.count_records("totals"), 120, 1)
    topics += ["counter-cards-repartition", "counter-total-changelog"]
    injector = FaultInjector(cluster, topics, frameworks.PARTITION_COUNT, arguments)
    injector.run_rounds(0 if cluster.is_control else arguments.duration)
    writer.wait_for_stop(30)
    producer.flush_numbers()
    record_count = next(numbers)
    poll_until(lambda: sum(read_counts().values()) >= record_count, 100, 3)
    check_no_exit(cluster)
    check_equal(read_counts(), collections.Counter(str(n % card_count) for n in range(record_count)))
