"""Connect, MirrorMaker 2 and Streams at their defaults, through a resize and a killed leader."""

import collections
import itertools
import json
import os
import subprocess
import time
import urllib.request

from harness.drivers import DRIVER_DIRECTORY, JAVA_OPTIONS
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, log_event, poll_until, start_thread, wait_until

CARD_COUNT = 50
PARTITION_COUNT = 4
REST_PORTS = (8083, 8084)


def start_framework(cluster, main_class, *arguments):
    command = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS, "-Xmx512m"]
    command += [f"--class-path={os.environ['FRAMEWORK_CLASS_PATH']}", main_class, *arguments]
    with (cluster.directory / "framework.log").open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    cluster.before_kill.callback(process.kill)
    return process


def stop_frameworks(processes):
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(120)


def write_properties(cluster, name, properties):
    path = cluster.directory / name
    path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
    return path


def run_faults(cluster, write_number, first_number):
    """Writes numbers during a resize and the loss of each group's leader. Returns the next one."""
    numbers = itertools.count(first_number)
    stop_requests = []

    def write_numbers():
        while not stop_requests:
            write_number(next(numbers))
            time.sleep(0.002)

    thread = start_thread(write_numbers)
    cluster.add_nodes([4, 5, 6])
    cluster.run_command("resize --groups 2 --wait --yes")
    for group_id in (1, 2):
        time.sleep(3)
        node_id = cluster.get_leader(group_id).node_id
        cluster.kill_nodes([node_id])
        time.sleep(3)
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy()
    stop_requests.append(True)
    thread.join()
    return next(numbers)


class NumberProducer:
    def __init__(self, cluster, topic):
        self._producer, self._topic = create_producer(cluster), topic

    def write_number(self, number):
        self._producer.produce(self._topic, str(number), b"key", number % PARTITION_COUNT)

    def flush_numbers(self):
        check_condition(self._producer.flush(60) == 0, f"Appends have failed: topic={self._topic}")


def read_records(cluster, topic):
    messages = read_partitions(cluster, topic, range(PARTITION_COUNT), 10)
    return [message for message in messages if not message.error()]


def check_copy(actual, expected):
    """The producers of Connect are not idempotent by default, so a retry can repeat records."""
    distinct = list(dict.fromkeys(actual))
    log_event(f"record_count={len(expected)} duplicate_count={len(actual) - len(distinct)}")
    check_promise(distinct == expected, f"{len(expected)} records in order", f"{len(distinct)}")


def create_connector(name, config):
    def try_request():
        try:
            return urllib.request.urlopen(request, timeout=30).status
        except OSError:
            return None

    url = f"http://127.0.0.1:{REST_PORTS[0]}/connectors/{name}/config"
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(url, json.dumps(config).encode(), headers, method="PUT")
    wait_until(f"the connector {name} exists", try_request, 180, 1)


def get_settings(cluster, topic):
    return json.loads(cluster.run_command(f"topic describe {topic} --json"))["settings"]


@mark_slow
def test_connect(cluster):
    """Two workers copy a file through a topic, and continue after a restart of both."""

    def start_workers():
        return [
            start_framework(
                cluster,
                "org.apache.kafka.connect.cli.ConnectDistributed",
                write_properties(cluster, f"{port}", worker | {"listeners": f"http://:{port}"}),
            )
            for port in REST_PORTS
        ]

    def write_number(number):
        with input_path.open("a") as file:
            print(number, file=file)

    def wait_for_output(end_number):
        poll_until(lambda: output_path.read_text().endswith(f"{end_number - 1}\n"), 240)
        return output_path.read_text().split()

    cluster.initialize(3, 1)
    cluster.create_topic("lines")
    input_path, output_path = cluster.directory / "input", cluster.directory / "output"
    output_path.touch()
    write_number(0)
    converter = "org.apache.kafka.connect.storage.StringConverter"
    worker = {"bootstrap.servers": cluster.get_bootstrap(), "group.id": "connect"}
    worker |= {f"{kind}.storage.topic": kind for kind in ("config", "offset", "status")}
    worker |= {"key.converter": converter, "value.converter": converter}
    worker |= {"rest.advertised.host.name": "127.0.0.1"}
    workers = start_workers()
    source = {"connector.class": "FileStreamSource", "file": str(input_path), "topic": "lines"}
    create_connector("source", source)
    sink = {"connector.class": "FileStreamSink", "file": str(output_path), "topics": "lines"}
    create_connector("sink", sink)
    check_equal(wait_for_output(1), ["0"])
    end_number = run_faults(cluster, write_number, 1)
    lines = wait_for_output(end_number)
    check_copy(lines, list(map(str, range(end_number))))
    stop_frameworks(workers)
    write_number(end_number)
    start_workers()
    check_equal(wait_for_output(end_number + 1)[len(lines) :], [str(end_number)])


@mark_slow
def test_mirror_maker(cluster):
    """The cluster is both source and target. A topic is mirrored with its settings."""

    def list_copied_numbers():
        messages = read_records(cluster, "east.auth")
        return [int(m.value()) for m in sorted(messages, key=lambda m: m.partition())]

    cluster.initialize(3, 1)
    flags = f"--partitions {PARTITION_COUNT} --cleanup-policy compact --setting segment.ms=3600000"
    cluster.run_command(f"topic create auth {flags}")
    properties = {"clusters": "east,west", "east->west.enabled": "true"}
    properties |= {"east->west.topics": "auth"}
    properties |= {f"{n}.bootstrap.servers": cluster.get_bootstrap() for n in ("east", "west")}
    path = write_properties(cluster, "mirror.properties", properties)
    start_framework(cluster, "org.apache.kafka.connect.mirror.MirrorMaker", path)
    producer = NumberProducer(cluster, "auth")
    producer.write_number(0)
    wait_until("the copy exists", lambda: "east.auth" in cluster.run_command("topic list"), 240, 2)
    wait_until("the first record is mirrored", list_copied_numbers, 120, 2)
    end_number = run_faults(cluster, producer.write_number, 1)
    producer.flush_numbers()
    poll_until(lambda: len(set(list_copied_numbers())) == end_number, 120, 2)
    check_copy(list_copied_numbers(), sorted(range(end_number), key=lambda n: n % PARTITION_COUNT))
    check_equal(get_settings(cluster, "east.auth"), get_settings(cluster, "auth"))


@mark_slow
def test_streams(cluster):
    """A second instance restores exact counts from the cleaned changelogs."""

    def start_counter(name):
        program, state_directory = DRIVER_DIRECTORY / "CardCounter.java", cluster.directory / name
        arguments = cluster.get_bootstrap(), state_directory, str(CARD_COUNT)
        return start_framework(cluster, program, *arguments)

    def read_counts(topic):
        latest = {m.key().decode(): int(m.value()) for m in read_records(cluster, topic)}
        counts = collections.Counter()
        for key, count in latest.items():
            counts[int(key.split("@")[0])] += count
        return counts

    def check_counts(end_number):
        producer.flush_numbers()
        expected = collections.Counter(number % CARD_COUNT for number in range(end_number))
        for topic in ("totals", "windows"):
            poll_until(lambda topic=topic: read_counts(topic).total() >= end_number, 180, 3)
            check_equal(read_counts(topic), expected)

    def is_purged():
        return all(p["start_offset"] for p in cluster.list_partitions("counter-cards-repartition"))

    cluster.initialize(3, 1)
    for topic in ("input", "totals", "windows"):
        cluster.create_topic(topic, PARTITION_COUNT)
    producer = NumberProducer(cluster, "input")
    counter = start_counter("first-state")
    for number in range(1000):
        producer.write_number(number)
    check_counts(1000)
    end_number = run_faults(cluster, producer.write_number, 1000)
    check_counts(end_number)
    check_promise(poll_until(is_purged, 120, 2), "the repartition topic is purged", "it is not")
    stop_frameworks([counter])
    changelog = "counter-total-changelog"
    cluster.run_command(f"topic alter {changelog} --setting max.compaction.lag.ms=1000")
    cleaned = poll_until(lambda: len(read_records(cluster, changelog)) == CARD_COUNT, 90, 2)
    check_promise(cleaned, "one record per card in the changelog", "it has more")
    start_counter("second-state")
    for number in range(end_number, end_number + 1000):
        producer.write_number(number)
    check_counts(end_number + 1000)
