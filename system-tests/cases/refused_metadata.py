"""Stock clients leave a node that is cut off from its peers. A control run cuts no link."""

import itertools
import sys
import time

import kafka

from harness import wire
from harness.drivers import Driver, build_go_program, start_python
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import log_event, poll_until, start_thread

INTERPRETERS = {"2.0.2": "/usr/bin/python3", "2.3": sys.executable}


@mark_slow
@mark_expected_failure
def test_bootstrap_at_cut_off_node(cluster):
    """Clients reach all nodes. They start before or after the cut, with one or all addresses."""

    def start_clients(phase, bootstraps):
        modes = ("producer", "consumer", "member")
        for version, mode, (label, ids) in itertools.product(INTERPRETERS, modes, bootstraps):
            arguments = ("bootstrap_client.py", cluster.get_bootstrap(ids), mode)
            driver = start_python(*arguments, interpreter=INTERPRETERS[version])
            times = output_times[f"{phase}/{version}/{mode}/{label}"] = []
            start_thread(lambda d=driver, t=times: [t.append(time.monotonic()) for _ in d.stdout])

    def list_stalled_clients():
        return [name for name, times in output_times.items() if max(times, default=0) < start_time]

    output_times = {}
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.create_consumer_group(cluster, "first", "auth")
    RecordingProducer(cluster, "auth").start_load(10)
    node_id = cluster.get_leader().node_id
    start_clients("before", [("all", None)])
    poll_until(lambda: all(output_times.values()), 15)
    if not cluster.is_control:
        cluster.cut_links([node_id])
    time.sleep(5)
    start_time = time.monotonic()
    start_clients("after", [("one", [node_id]), ("all-a", None), ("all-b", None)])
    sarama = build_go_program(cluster, "sarama_listed_settings.go")
    for version in ("0.11.0.0", "2.1.0"):
        driver = Driver(sarama, cluster.get_bootstrap([node_id]), "auth", version)
        start_thread(lambda d=driver: log_event(f"Sarama: {d.read_line()}"))
    poll_until(lambda: not list_stalled_clients(), 35)
    for name, times in output_times.items():
        delay = next((round(t - start_time, 1) for t in times if t > start_time), None)
        log_event(f"{name}: {delay=}")
    check_equal(list_stalled_clients(), [])


@mark_slow
def test_members_with_one_address(cluster):
    """Six group members of kafka-python 2.3 start with only the cut-off node's address."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.create_consumer_group(cluster, "first", "auth")
    RecordingProducer(cluster, "auth").start_load(10)
    node_id = cluster.list_followers()[0].node_id
    if not cluster.is_control:
        cluster.cut_links([node_id])
    time.sleep(5)
    lines = []
    for _ in range(6):
        driver = start_python("bootstrap_client.py", cluster.get_bootstrap([node_id]), "member")
        start_thread(lambda d=driver: lines.append(d.read_line()))
    poll_until(lambda: len(lines) == 6, 20)
    check_equal(f"reading_count={len(lines)}", "reading_count=6")


@mark_slow
@mark_expected_failure
def test_consumer_with_own_client_id(cluster):
    """A kafka-python consumer without a group starts with only the cut-off node's address."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").start_load(10)
    node_id = cluster.list_followers()[0].node_id
    if not cluster.is_control:
        cluster.cut_links([node_id])
    time.sleep(5)
    servers = cluster.get_bootstrap([node_id])
    consumer = kafka.KafkaConsumer("auth", bootstrap_servers=servers, client_id="settlement")
    check_equal(list(consumer.poll(20_000)), [kafka.TopicPartition("auth", 0)])


def test_kcat_member_at_cut_off_node(cluster):
    """kcat has librdkafka 2.0, which sends Metadata 4. It starts with that node's address only."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.create_consumer_group(cluster, "first", "auth")
    RecordingProducer(cluster, "auth").start_load(10)
    node_id = cluster.list_followers()[0].node_id
    if not cluster.is_control:
        cluster.cut_links([node_id])
    time.sleep(3)
    lines = []
    for index in range(12):
        flags = ["-u", "-f", r"%o\n", "-X", "auto.offset.reset=earliest", "-G", f"group-{index}"]
        driver = Driver("kcat", "-b", cluster.get_bootstrap([node_id]), *flags, "auth")
        start_thread(lambda d=driver: lines.append(d.read_line()))
    poll_until(lambda: len(lines) == 12, 30)
    check_equal(f"reading_count={len(lines)}", "reading_count=12")
