"""Stock producers keep their records while nodes fail during a migration of clients.

Each driver gets BOOTSTRAP NAME PRODUCER_COUNT TLS_DIRECTORY, the last one empty without TLS. Its
producers append the values "NAME<index> <number>" to auth:<number % 4> until it gets input, and
those with an even index refresh their metadata five times a second. For each value it prints
"<value> ok <offset>" or "<value> failed <error>".
"""

import collections
import os
import random
import sys
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, TopicPartition

from harness import network, releases
from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS, Driver, build_go_program
from harness.librdkafka import create_consumer, read_partitions
from harness.promise import check_equal, check_no_exit, mark_expected_failure, mark_slow
from harness.support import log_event, poll_until, start_thread, wait_until

PARTITIONS = range(4)
# These clients neither repeat nor reorder a record, whatever fails.
ORDERED_NAMES = {"java", "librdkafka_idempotent", "kafkajs_idempotent", "python"}
# These clients retry for longer than any fault of this file lasts.
RETRYING_NAMES = ORDERED_NAMES - {"python"} | {"librdkafka", "python_retrying"}
ALL_METHODS = ("move", "move", "chain", "maintenance", "stop")
KAFKAJS_COMMAND = ["node", DRIVER_DIRECTORY / "kafkajs_refreshing_producers.js"]
UNKNOWN_OFFSETS = {"None", "-1001", "undefined"}


def list_driver_commands(cluster):
    """Returns the command and the producer count by driver name."""
    java = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS]
    java += [f"--class-path={os.environ['KAFKA_CLASS_PATH']}"]
    script = DRIVER_DIRECTORY / "refreshing_producers.py"
    return {
        "java": ([*java, DRIVER_DIRECTORY / "RefreshingProducers.java"], 24),
        "librdkafka_idempotent": ([sys.executable, "-I", script], 24),
        "librdkafka": ([sys.executable, "-I", script], 12),
        "python": (["/usr/bin/python3", "-I", script], 2),
        "python_retrying": (["/usr/bin/python3", "-I", script], 2),
        "sarama": ([build_go_program(cluster, "sarama_refreshing_producers.go")], 24),
        "kafkajs": (KAFKAJS_COMMAND, 4),
        "kafkajs_idempotent": (KAFKAJS_COMMAND, 4),
    }


class StockClients:
    """All drivers, and a consumer that reads the partitions meanwhile."""

    def __init__(self, cluster, commands=None):
        self._cluster, self._drivers, self._tls_settings = cluster, {}, {}
        if directory := cluster.tls_directory:
            cluster.run_command("user create app --generate-password")
            cluster.run_command("acl grant app write --topic auth")
            cluster.run_command("acl grant app read --topic auth")
            cluster.run_command(f"tls issue --directory {directory} --user app")
            self._tls_settings = {
                "security.protocol": "ssl",
                "ssl.ca.location": f"{directory}/ca.crt",
                "ssl.certificate.location": f"{directory}/app.crt",
                "ssl.key.location": f"{directory}/app.key",
            }
        for name, (command, producer_count) in (commands or list_driver_commands(cluster)).items():
            arguments = cluster.get_bootstrap(), name, producer_count, directory or ""
            with (
                self._get_path(name).open("w") as output,
                self._get_path(name).with_suffix(".log").open("w") as errors,
            ):
                self._drivers[name] = Driver(*command, *arguments, stdout=output, stderr=errors)
        self._consumed = collections.defaultdict(list)
        self._stop_requested = threading.Event()
        self._consumer_thread = start_thread(self._consume_records)
        wait_until(
            "all drivers append",
            lambda: all(self._get_path(name).stat().st_size > 5000 for name in self._drivers),
            120,
        )

    def _get_path(self, name):
        return self._cluster.directory / f"{name}.results"

    def _consume_records(self):
        settings = {"enable.auto.commit": False, "auto.offset.reset": "error"}
        consumer = create_consumer(self._cluster, "unused", settings | self._tls_settings)
        consumer.assign([TopicPartition("auth", index, OFFSET_BEGINNING) for index in PARTITIONS])
        while not self._stop_requested.is_set():
            for message in consumer.consume(5000, 0.2):
                if not message.error():
                    self._consumed[message.partition()].append(message.value().decode())
        start_thread(consumer.close)

    def _read_logs(self):
        logs = collections.defaultdict(list)
        for message in read_partitions(self._cluster, "auth", PARTITIONS, 30, self._tls_settings):
            if not message.error():
                check_offset(message, len(logs[message.partition()]))
                logs[message.partition()].append(message.value().decode())
        return logs

    def _count_outcomes(self, name, logs):
        counts = collections.Counter()
        for log in logs.values():
            values, last_numbers = set(), {}
            for value in log:
                producer, number = value.split()
                if producer.rstrip("0123456789") == name:
                    counts["duplicate"] += value in values
                    is_late = int(number) < last_numbers.get(producer, 0)
                    counts["reordered"] += is_late and value not in values
                    values.add(value)
                    last_numbers[producer] = max(int(number), last_numbers.get(producer, 0))
        stored_values = {value for log in logs.values() for value in log}
        for line in self._get_path(name).read_text().splitlines():
            producer, number, outcome, detail = line.split(maxsplit=3)
            value, log = f"{producer} {number}", logs[int(number) % len(PARTITIONS)]
            counts[outcome] += 1
            if outcome == "failed":
                counts[f"error={detail[:90]}"] += 1
            elif value not in stored_values:
                counts["lost"] += 1
            elif detail not in UNKNOWN_OFFSETS:
                counts["displaced"] += log[int(detail) : int(detail) + 1] != [value]
        return +counts

    def find_violations(self):
        """Stops the clients, and returns what contradicts their results."""
        for driver in self._drivers.values():
            if driver.poll() is None:
                driver.write_line()
            driver.stdin.close()
        poll_until(lambda: all(each.poll() is not None for each in self._drivers.values()), 90)
        logs = self._read_logs()
        poll_until(lambda: self._consumed == logs, 30)
        self._stop_requested.set()
        self._consumer_thread.join()
        violations = [] if self._consumed == logs else ["the consumer's records differ"]
        for name, driver in self._drivers.items():
            counts = self._count_outcomes(name, logs)
            log_event(f"{name}: exit_status={driver.poll()} {dict(counts)}")
            kinds = ["lost", "displaced"]
            kinds += ["duplicate", "reordered"] if name in ORDERED_NAMES else []
            kinds += ["failed"] if name in RETRYING_NAMES else []
            violations += [f"{name}: {kind}={counts[kind]}" for kind in kinds if counts[kind]]
            if driver.poll() != 0:
                violations.append(f"{name}: exit_status={driver.poll()}")
        return violations


def check_offset(message, expected):
    if message.offset() != expected:
        check_equal(f"offset={message.offset()}", f"offset={expected}")


def submit_move(cluster, group_id):
    partitions = [f"auth:{index}" for index in PARTITIONS]
    return cluster.submit_operation(type="move", partitions=partitions, to_group=group_id)


def inject_fault(cluster, fault, node, other_node):
    log_event(f"fault={fault} node_id={node.node_id} other_node_id={other_node.node_id}")
    if fault == "kill":
        cluster.kill_nodes([node.node_id])
        cluster.start_nodes([node.node_id])
    elif fault == "pause":
        node.pause_process()
        time.sleep(2.5)
        node.resume_process()
    else:
        cluster.cut_links([node.node_id], [other_node.node_id] if fault == "cut_link" else None)
        time.sleep(3)
        network.set_rules([])


def run_round(cluster, generator, methods, has_fault):
    """Hands over the partitions, and injects a fault when their clients begin to migrate."""
    source_id = cluster.list_partitions("auth")[0]["group"]
    source = cluster.get_leader(source_id)
    method = generator.choice(methods)
    group_ids = generator.sample(sorted({1, 2, 3} - {source_id}), 2)
    log_event(f"method={method} source_node_id={source.node_id}")
    if method == "stop":
        cluster.stop_nodes([source.node_id])
        cluster.start_nodes([source.node_id])
        return
    if method == "maintenance":
        cluster.run_command(f"node maintenance start {source.node_id} --wait")
        cluster.kill_nodes([source.node_id])
        cluster.start_nodes([source.node_id])
        cluster.run_command(f"node maintenance stop {source.node_id}")
        return
    destination = cluster.get_leader(group_ids[0])
    operation_ids = [
        submit_move(cluster, group_id) for group_id in group_ids[: 2 if method == "chain" else 1]
    ]
    deadline = time.monotonic() + 30
    while cluster.list_partitions("auth")[0]["group"] == source_id and time.monotonic() < deadline:
        time.sleep(0.005)
    if has_fault:
        nodes = generator.sample([source, destination], 2)
        fault = generator.choice(["kill", "pause", "cut_link", "cut_node"])
        inject_fault(cluster, "pause" if source is destination else fault, *nodes)
    for operation_id in operation_ids:
        check_equal(cluster.wait_for_operation(operation_id, 120)["state"], "succeeded")


def check_rounds(cluster, arguments, has_fault, methods=ALL_METHODS, node_count=3):
    cluster.initialize(node_count, 3)
    cluster.create_topic("auth", len(PARTITIONS))
    cluster.wait_for_operation(submit_move(cluster, 1), 60)
    clients = StockClients(cluster)
    generator, deadline = random.Random(arguments.seed), time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        run_round(cluster, generator, methods, has_fault and not cluster.is_control)
        cluster.wait_until_healthy()
        check_no_exit(cluster)
    check_equal(clients.find_violations(), [])


@mark_slow
def test_faults_in_migration(cluster, create_arguments):
    check_rounds(cluster, create_arguments(seed=1, seconds=120), has_fault=True)


@mark_slow
def test_faults_in_migration_with_tls(cluster, create_arguments):
    cluster.enable_tls()
    check_rounds(cluster, create_arguments(seed=2, seconds=120), has_fault=True)


@mark_slow
def test_fault_in_each_move(cluster, create_arguments):
    """With five nodes, the forwarding node is not always a voter of the destination."""
    arguments = create_arguments(seed=4, seconds=150)
    check_rounds(cluster, arguments, has_fault=True, methods=("move", "chain"), node_count=5)


@mark_slow
def test_planned_changes(cluster, create_arguments):
    check_rounds(cluster, create_arguments(seed=3, seconds=90), has_fault=False)


@mark_slow
def test_rolling_upgrade(cluster):
    """The partitions move after each step, and node 1 is rolled back once."""
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 3)
    cluster.create_topic("auth", len(PARTITIONS))
    clients = StockClients(cluster)

    def move_partitions(group_id):
        cluster.wait_until_healthy()
        operation = cluster.wait_for_operation(submit_move(cluster, group_id), 120)
        check_equal(operation["state"], "succeeded")

    releases.upgrade_nodes(cluster, [1])
    move_partitions(1)
    cluster.stop_nodes([1])
    releases.select_previous_release(cluster, [1])
    cluster.start_nodes([1])
    move_partitions(3)
    for node_id in (1, 2, 3):
        releases.upgrade_nodes(cluster, [node_id])
        move_partitions(node_id)
    operation_id = submit_move(cluster, 1)
    cluster.run_command("upgrade finish --yes")
    cluster.wait_for_operation(operation_id, 120)
    move_partitions(2)
    check_no_exit(cluster)
    # That kafkajs can lose records until the upgrade is finished is a known issue.
    check_equal([each for each in clients.find_violations() if "kafkajs" not in each], [])


def start_kafkajs_on_previous_release(cluster, command):
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 3)
    cluster.create_topic("auth", len(PARTITIONS))
    cluster.wait_for_distinct_leaders()
    return StockClients(cluster, {"kafkajs_idempotent": (command, 24)})


@mark_slow
@mark_expected_failure
def test_kafkajs_in_rolling_upgrade(cluster):
    """Each call has four partitions. A control run restarts no node."""
    clients = start_kafkajs_on_previous_release(cluster, KAFKAJS_COMMAND)
    releases.upgrade_nodes(cluster, [] if cluster.is_control else [1, 2, 3])
    check_equal(clients.find_violations(), [])


@mark_slow
def test_kafkajs_in_documented_upgrade(cluster):
    """As the changelog says, each node is in maintenance for longer than metadataMaxAge."""
    command = ["env", "MAX_METADATA_AGE_MS=4000", *KAFKAJS_COMMAND]
    clients = start_kafkajs_on_previous_release(cluster, command)
    for node_id in (1, 2, 3):
        cluster.run_command(f"node maintenance start {node_id} --wait")
        time.sleep(6)
        releases.restart_with_current_release(cluster, [node_id])
        cluster.run_command(f"node maintenance stop {node_id} --wait")
        cluster.wait_until_healthy()
    check_equal(clients.find_violations(), [])


def test_sarama_beside_cut_off_node(cluster):
    """Each node in turn is cut off from its peers, and refuses the Metadata of its clients."""
    program = build_go_program(cluster, "sarama_refreshing_producers.go")
    cluster.initialize(3, 1)
    cluster.create_topic("auth", len(PARTITIONS))
    path = cluster.directory / "sarama.results"
    with path.open("w") as output:
        driver = Driver(program, cluster.get_bootstrap(), "sarama", 24, "", stdout=output)
    wait_until("the producers append", lambda: cluster.count_records("auth") > 500, 60)
    for node_id in [] if cluster.is_control else cluster.nodes:
        cluster.cut_links([node_id])
        time.sleep(6)
        network.set_rules([])
        cluster.wait_until_healthy()
    driver.communicate("\n", 60)
    check_equal([line for line in path.read_text().splitlines() if " ok " not in line][:5], [])


@mark_slow
def test_replacement_of_all_nodes(cluster):
    """Each node is killed when its replacement ends, so no bootstrap address stays valid."""
    cluster.initialize(3, 3)
    cluster.create_topic("auth", len(PARTITIONS))
    clients = StockClients(cluster)
    for node_id in [] if cluster.is_control else (1, 2, 3):
        cluster.seed_ids = cluster.list_running_ids()
        cluster.add_nodes([node_id + 3])
        cluster.run_command(f"node replace {node_id} --with {node_id + 3} --yes --wait")
        cluster.kill_nodes([node_id])
        time.sleep(3)
    check_no_exit(cluster)
    check_equal(clients.find_violations(), [])
