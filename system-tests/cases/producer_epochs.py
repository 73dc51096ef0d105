"""Idempotent producers raise their epochs after delivery timeouts."""

import collections
import statistics
import threading
import time

from confluent_kafka import KafkaException

from harness import network, releases, wire
from harness.drivers import start_client_library, start_java
from harness.librdkafka import FAILOVER_SETTINGS, create_producer
from harness.promise import check_equal, check_no_exit, mark_slow
from harness.support import log_event, start_thread


class PacedProducer:
    """Sends 50 numbered records/s to two partitions, and records each result."""

    def __init__(self, cluster, kind, timeout_ms):
        self.name, self.results, self.sent_count = f"{kind}{timeout_ms}", {}, 0
        self.stop_requested, self.driver = threading.Event(), None
        arguments = (cluster.get_bootstrap(), "auth")
        if kind == "java":
            settings = (f"delivery.timeout.ms={timeout_ms}", "request.timeout.ms=1000")
            self.driver = start_java("LineProducer.java", *arguments, *settings)
        elif kind == "library":
            self.driver = start_client_library("LibraryLineProducer.java", *arguments, timeout_ms)
        else:
            settings = FAILOVER_SETTINGS if kind == "rdtuned" else {}
            self.producer = create_producer(cluster, settings | {"message.timeout.ms": timeout_ms})

    def start_load(self):
        if self.driver:
            self.driver.read_line()
            start_thread(self.read_results)
        start_thread(self.send_records)

    def read_results(self):
        for line in self.driver.stdout:
            value, _, latency_ms, _, result = line.strip().split(" ", 4)
            self.results[int(value.split("-")[1])] = result, int(latency_ms)

    def record_delivery(self, error, message):
        result = error.name() if error else f"offset {message.offset()}"
        self.results[int(message.value().split(b"-")[1])] = result, 1000 * (message.latency() or 0)

    def send_records(self):
        while not self.stop_requested.wait(0.02) and self.sent_count < 15_000:
            partition, value = self.sent_count % 2, f"{self.name}-{self.sent_count}"
            self.sent_count += 1
            if self.driver:
                self.driver.write_line(f"{partition} {value}")
                continue
            try:
                self.producer.produce("auth", value, None, partition, self.record_delivery)
                self.producer.poll(0)
            except (KafkaException, SystemError) as error:
                self.results[self.sent_count - 1] = f"fatal {error}", 0

    def report_success_ratio(self, numbers):
        results = [self.results.get(number, ("pending", 0)) for number in numbers]
        latencies = [latency for result, latency in results if result.startswith("offset")]
        errors = collections.Counter(r[:47] for r, _ in results if not r.startswith("offset"))
        log_event(
            f"{self.name}: acknowledged={len(latencies)}/{len(results)}"
            f" median_ms={statistics.median(latencies or [0]):.0f} {errors.most_common(3)}"
        )
        return len(latencies) / len(results)

    def find_violations(self, logs):
        offsets, violations = {}, []
        for log in logs:
            last_number = -1
            for offset, value in log.items():
                name, number = value.decode().split("-")
                if name == self.name:
                    if int(number) <= last_number:
                        kind = "duplicate" if int(number) in offsets else "reordered"
                        violations.append(f"{kind} {value} {self.results.get(int(number))}")
                    last_number = int(number)
                    offsets[last_number] = offset
        for number, (result, _) in list(self.results.items()):
            if result.startswith("offset"):
                if number not in offsets:
                    violations.append(f"lost {self.name}-{number} {result}")
                elif result[7:] not in (str(offsets[number]), "None", "-1001"):
                    violations.append(f"displaced {self.name}-{number} {result} {offsets[number]}")
            elif result.startswith("Refused") and number in offsets:
                violations.append(f"refused but stored {self.name}-{number}")
        if violations:
            counts = collections.Counter((v.split()[0], "'offset" in v) for v in violations)
            log_event(f"{self.name}: counts by (kind, is_acknowledged): {dict(counts)}")
        return violations[:1]


def start_producers(cluster, timeouts_ms):
    kinds = ("java", "library", "rdkafka", "rdtuned")
    producers = [PacedProducer(cluster, kind, timeout) for kind in kinds for timeout in timeouts_ms]
    for producer in producers:
        producer.start_load()
    time.sleep(2)
    return producers


def list_failing_producers(producers, duration_seconds):
    first_numbers = [producer.sent_count for producer in producers]
    time.sleep(duration_seconds)
    ranges = [range(first, p.sent_count) for first, p in zip(first_numbers, producers, strict=True)]
    time.sleep(4)
    pairs = zip(producers, ranges, strict=True)
    return [p.name for p, numbers in pairs if p.report_success_ratio(numbers) < 0.9]


def stop_and_find_violations(cluster, producers):
    for producer in producers:
        producer.stop_requested.set()
    time.sleep(3)
    logs = [wire.read_values(cluster, partition) for partition in range(2)]
    return [violation for producer in producers for violation in producer.find_violations(logs)]


def check_recovery(cluster, fsync_delay_ms, timeouts_ms, cut_seconds):
    """The clients are cut off for cut_seconds, except in a control run."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    producers = start_producers(cluster, timeouts_ms)
    for node in cluster.nodes.values():
        node.delay_wal_syncs(fsync_delay_ms)
    time.sleep(3)
    earlier_names = list_failing_producers(producers, 4)
    if not cluster.is_control:
        cluster.cut_links([network.CLIENT_ID], [1, 2, 3])
    time.sleep(cut_seconds)
    network.set_rules([])
    time.sleep(12)
    names = [name for name in list_failing_producers(producers, 12) if name not in earlier_names]
    check_equal(names + stop_and_find_violations(cluster, producers), [])


@mark_slow
def test_recovery_with_slow_commits(cluster):
    check_recovery(cluster, 300, (1200, 2000, 3000), 5)


@mark_slow
def test_recovery_with_longer_timeouts(cluster):
    check_recovery(cluster, 300, (5000, 10_000), 12)


@mark_slow
def test_recovery_with_shorter_fsyncs(cluster):
    check_recovery(cluster, 50, (1200, 2000, 3000), 5)


@mark_slow
def test_faults_in_mixed_cluster(cluster):
    """Node 3 runs 0.3. Fsyncs take 40 ms during cuts, pauses, moves and kills."""
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 2)
    releases.upgrade_nodes(cluster, [1, 2])
    cluster.create_topic("auth", 2)
    producers = start_producers(cluster, (1200, 3000))
    for index in range(4):
        delays = [node.delay_wal_syncs(40) for node in cluster.nodes.values()]
        group_id = 1 + index % 2
        leader_id = cluster.get_leader(3 - group_id).node_id
        followers = cluster.list_followers(3 - group_id)
        for node in followers:
            node.pause_process()
        time.sleep(1.5 + index)
        for node in followers:
            node.resume_process()
        cluster.try_command(f"move auth:0 auth:1 --to-group {group_id}")
        time.sleep(1)
        cluster.cut_links([leader_id], [network.CLIENT_ID] if index < 2 else None)
        time.sleep(3)
        network.set_rules([])
        time.sleep(0.5)
        for delay in delays:
            delay.terminate()
        leader_id = cluster.get_leader(group_id).node_id
        cluster.kill_nodes([leader_id])
        cluster.add_nodes([leader_id])
    time.sleep(5)
    names = list_failing_producers(producers, 3)
    for producer in producers:
        producer.report_success_ratio(range(producer.sent_count))
    check_no_exit(cluster)
    check_equal(names + stop_and_find_violations(cluster, producers), [])
