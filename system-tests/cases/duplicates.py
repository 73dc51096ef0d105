"""An idempotent stock producer stores every record once and in order."""

import contextlib
import time

from confluent_kafka import KafkaException

from harness import network, wire
from harness.drivers import start_java
from harness.librdkafka import FAILOVER_SETTINGS, create_producer
from harness.promise import check_equal, check_promise, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, wait_until

# With this condition the node still receives requests, because bare TCP acknowledgments arrive.
HAS_PAYLOAD = "tcp flags & psh == psh"


class JavaProducer:
    """The stock Java producer, which sends numbered records to the topic auth."""

    def __init__(self, cluster, *settings):
        self._cluster = cluster
        self._sent_values = []
        self._driver = start_java("LineProducer.java", cluster.get_bootstrap(), "auth", *settings)
        self._driver.read_line()

    def send_records(self, partition, record_count, interval_seconds):
        for _ in range(record_count):
            self._sent_values.append((partition, str(len(self._sent_values))))
            self._driver.write_line(f"{partition} {self._sent_values[-1][1]}")
            time.sleep(interval_seconds)

    def send_oversized_record(self):
        self._driver.write_line("0 " + "x" * 1_500_000)

    def check_partition(self, partition):
        start_time = time.monotonic()
        log_event(f"results: {self._driver.read_remaining_lines(200)}")
        close_seconds = round(time.monotonic() - start_time)
        check_equal(
            self._cluster.run_command(f"read auth:{partition}").split(),
            [value for index, value in self._sent_values if index == partition],
        )
        check_promise(close_seconds < 90, "no append waits for its timeout", f"{close_seconds=}")


def drop_responses(node, condition=""):
    condition = f"tcp sport {node.ports['kafka']} {condition}"
    network.set_rules([network.create_drop_rule([node.node_id], [network.CLIENT_ID], condition)])


def list_separately_led_partitions(cluster):
    cluster.initialize(6, 3)
    cluster.create_topic("auth", 3)
    cluster.wait_for_distinct_leaders()
    return cluster.list_partitions("auth")


@mark_ci
def test_move_while_responses_are_lost(cluster):
    """The retry arrives after more than five later batches."""
    first, _, third = list_separately_led_partitions(cluster)
    producer = JavaProducer(cluster)
    producer.send_records(0, 3, 0.5)
    producer.send_records(1, 3, 0.5)
    drop_responses(cluster.nodes[first["leader"]], HAS_PAYLOAD)
    producer.send_records(0, 3, 1)
    if not cluster.is_control:
        cluster.run_command(f"move auth:0 auth:1 --to-group {third['group']} --wait --yes")
    producer.send_records(1, 1, 2)  # Its redirect makes the producer refresh its metadata.
    producer.send_records(0, 10, 0.1)
    time.sleep(25)
    network.set_rules([])
    producer.check_partition(0)


@mark_ci
def test_move_while_leader_hangs(cluster):
    """Replication stalls for 0.2 s, the leader hangs and dies, and another partition moves."""
    partitions = list_separately_led_partitions(cluster)
    catalog_leader_id = cluster.get_status()["catalog"]["leader"]
    affected, moved, other = sorted(partitions, key=lambda p: p["leader"] == catalog_leader_id)
    followers = cluster.list_followers(affected["group"])
    producer = JavaProducer(cluster, "retry.backoff.ms=10", "retry.backoff.max.ms=100")
    for entry in (affected, moved, affected, moved):
        producer.send_records(entry["index"], 1, 0.5)
    for node in followers:
        node.pause_process()
    producer.send_records(affected["index"], 1, 0.15)
    producer.send_records(affected["index"], 1, 0.05)
    cluster.nodes[affected["leader"]].pause_process()
    for node in followers:
        node.resume_process()
    time.sleep(3)
    if not cluster.is_control:
        cluster.run_command(f"move auth:{moved['index']} --to-group {other['group']} --yes")
    time.sleep(2)
    producer.send_records(moved["index"], 1, 2)
    producer.send_records(affected["index"], 10, 0.1)
    cluster.kill_nodes([affected["leader"]])
    producer.check_partition(affected["index"])


@mark_ci
def test_oversized_record_in_java(cluster):
    """The oversized record is sent while the leader has no quorum for 1.5 s."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    followers = cluster.list_followers()
    producer = JavaProducer(cluster, "max.request.size=5000000")
    producer.send_records(0, 1, 2)
    for node in followers:
        node.pause_process()
    producer.send_records(0, 1, 0.05)
    if not cluster.is_control:
        producer.send_oversized_record()
    time.sleep(1.5)
    for node in followers:
        node.resume_process()
    producer.check_partition(0)


@mark_ci
def test_oversized_record_in_librdkafka(cluster):
    """The oversized record is sent during the failover of other partitions."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 20)
    leader_id = cluster.get_leader().node_id
    failing = [entry["index"] for entry in cluster.list_partitions("auth") if entry["group"] == 1]
    other_partition = cluster.find_partition("auth", 2)
    other_nodes = [node for node in cluster.nodes.values() if node.node_id != leader_id]
    producer = create_producer(cluster, {"message.max.bytes": 4_000_000})
    for partition in range(20):
        producer.produce("auth", "first", partition=partition)
    producer.flush(30)
    # This delay ensures that the appends are replicated and unanswered at the kill.
    for node in other_nodes:
        node.pause_process()
    for partition in failing:
        producer.produce("auth", "second", partition=partition)
    time.sleep(0.1)
    cluster.kill_nodes([leader_id])
    for node in other_nodes:
        node.resume_process()
    if not cluster.is_control:
        producer.produce("auth", b"x" * 1_500_000, partition=other_partition)
    producer.flush(60)
    logs = [list(wire.read_values(cluster, partition).values()) for partition in failing[:4]]
    check_equal(logs, [[b"first", b"second"]] * 4)


@mark_ci
def test_oversized_record_during_slow_commit(cluster):
    """librdkafka renumbers a batch whose original waits 2 s for its fsync."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 2)
    slow_partition, other_partition = (cluster.find_partition("auth", group) for group in (1, 2))
    producer = create_producer(cluster, FAILOVER_SETTINGS | {"message.max.bytes": 4_000_000})
    for partition in range(2):
        producer.produce("auth", "first", partition=partition)
    producer.flush(30)
    delays = [node.delay_wal_syncs(2000) for node in cluster.list_followers()]
    time.sleep(1)
    producer.produce("auth", "second", partition=slow_partition)
    time.sleep(0.1)
    if not cluster.is_control:
        producer.produce("auth", b"x" * 1_500_000, partition=other_partition)
    time.sleep(2)
    for delay in delays:
        delay.terminate()
    producer.flush(60)
    producer.produce("auth", "third", partition=slow_partition)
    producer.flush(60)
    values = list(wire.read_values(cluster, slow_partition).values())
    check_equal(values, [b"first", b"second", b"third"])


@mark_slow
def test_partly_expired_batch(cluster):
    """The response to a batch is lost until its first record has expired, but not its second."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    producer = create_producer(cluster, {"linger.ms": 10_000, "message.timeout.ms": 15_000})
    producer.produce("auth", "first")
    producer.flush(30)
    errors = []
    for value in ("second", "third"):
        producer.produce("auth", value, on_delivery=lambda error, _: errors.append(error))
        time.sleep(9 if value == "second" else 0)
    if not cluster.is_control:
        drop_responses(cluster.nodes[1], HAS_PAYLOAD)
    wait_until("the second record has a result", lambda: producer.poll(0.1) or errors, 30)
    network.set_rules([])
    producer.flush(30)
    log_event(f"{errors=}")
    check_equal(list(wire.read_values(cluster, 0).values()), [b"first", b"second", b"third"])


def add_producers(node, producer_count):
    """Each new producer appends to partitions 0 and 1."""
    with wire.KafkaConnection(node) as connection:
        for start in range(0, producer_count, 200):
            count = min(200, producer_count - start)
            for producer_id in [connection.allocate_producer_id() for _ in range(count)]:
                for partition in (0, 1):
                    connection.send_batch("auth", partition, [b"other"], producer_id)
            error_codes = {connection.read_produce_response("auth")[0] for _ in range(2 * count)}
            check_condition(error_codes == {0}, f"Produce has failed: error_codes={error_codes}")


def evict_producers(cluster, node, has_short_expiry):
    """Expires the earlier producers of partitions 0 and 1. A control run is too short for that."""
    if has_short_expiry and not cluster.is_control:
        with network.enter_namespace(node.node_id):
            cluster.run_command("config set producer_expiry 5s")
    deadline = time.monotonic() + (10 if cluster.is_control else 25 if has_short_expiry else 930)
    with network.enter_namespace(node.node_id):
        add_producers(node, 9214)
        while time.monotonic() < deadline:
            wire.append_values(cluster, 3, [b"advances the group's clock"])
            time.sleep(2)
        add_producers(node, 1)
        row_count = node.read_metric("flotilla_producer_states")
    check_condition(cluster.is_control or row_count < 2 * 9214, f"No expiry: {row_count=}")


def check_retry_after_eviction(cluster, has_slow_search, has_short_expiry=False):
    """Two producers get no response to their first batch for 15.5 minutes, while 9,216 appear."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 4)
    node = cluster.nodes[1]
    java = start_java("FirstBatchProducer.java", cluster.get_bootstrap())
    settings = dict.fromkeys(
        ("message.timeout.ms", "topic.metadata.refresh.interval.ms"), 3_600_000
    )
    producer = create_producer(cluster, settings)
    producer.produce("auth", b"connect", partition=3)
    check_condition(not producer.flush(30) and java.read_line() == "ready", "No connection")
    drop_responses(node, HAS_PAYLOAD)
    java.write_line()
    for partition in range(3):
        producer.produce("auth", b"librdkafka", partition=partition)
    producer.poll(3)
    drop_responses(node)
    check_condition(cluster.count_records("auth") == 8, "The first attempts are not stored")
    if has_slow_search:
        with network.enter_namespace(node.node_id):
            for _ in range(1000):
                wire.append_values(cluster, 0, [bytes(100_000)])
    evict_producers(cluster, node, has_short_expiry)
    with contextlib.ExitStack() as stack:
        if has_slow_search:
            stack.callback(node.inject_delay("segment", "pread64", "delay_enter=100ms").terminate)
            time.sleep(1)
        network.set_rules([])
        producer.flush(120)
        java.read_remaining_lines(120)
    logs = [list(wire.read_values(cluster, partition).values()) for partition in range(3)]
    check_equal([(log.count(b"java"), log.count(b"librdkafka")) for log in logs], [(1, 1)] * 3)


@mark_slow
def test_retry_after_eviction(cluster):
    check_retry_after_eviction(cluster, has_slow_search=False)


@mark_slow
def test_retry_after_eviction_with_slow_search(cluster):
    """Reads take 100 ms, so a search of 10 s does not cover the 100 MB of partition 0."""
    check_retry_after_eviction(cluster, has_slow_search=True)


def test_retry_after_short_expiry_with_slow_search(cluster):
    check_retry_after_eviction(cluster, has_slow_search=True, has_short_expiry=True)


@mark_slow
def test_librdkafka_continues_after_eviction(cluster):
    check_librdkafka_continues(cluster, has_short_expiry=False)


def test_librdkafka_continues_after_short_expiry(cluster):
    check_librdkafka_continues(cluster, has_short_expiry=True)


def check_librdkafka_continues(cluster, has_short_expiry):
    """The first batch after the expiry is unanswered when the node dies."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 4)
    node, producer = cluster.nodes[1], create_producer(cluster)
    producer.produce("auth", b"first", partition=0)
    check_condition(not producer.flush(30), "The first record is not acknowledged")
    add_producers(node, 1)
    evict_producers(cluster, node, has_short_expiry)
    node.pause_process()
    producer.produce("auth", b"second", partition=0)
    producer.poll(3)
    cluster.kill_nodes([1])
    cluster.add_nodes([1])
    results = []
    try:
        producer.flush(120)
        producer.produce("auth", b"third", partition=0, on_delivery=lambda e, _: results.append(e))
        producer.flush(60)
    except (KafkaException, SystemError) as error:
        results.append(repr(error.__cause__ or error))
    check_equal(f"errors={results}", "errors=[None]")


@mark_slow
def test_retry_of_batch_that_retention_deleted(cluster):
    """The first attempt is stored and its response is lost. The control has no retention."""
    cluster.initialize(1, 1)
    cluster.run_command("topic create auth" + ("" if cluster.is_control else " --retention 5s"))
    node, producer = cluster.nodes[1], create_producer(cluster)
    producer.produce("auth", b"first")
    check_condition(not producer.flush(30), "The first record is not acknowledged")
    drop_responses(node, HAS_PAYLOAD)
    producer.produce("auth", b"second")
    producer.flush(65)  # The client's request times out, and it closes the connection.
    if not cluster.is_control:
        wait_until("retention has deleted both", lambda: not cluster.count_records("auth"), 120)
    network.set_rules([])
    producer.produce("auth", b"third")
    check_equal(f"pending_count={producer.flush(45)}", "pending_count=0")


def test_retry_with_further_records(cluster):
    """As Sarama does, a retry has the stored records and a new one. The control has no new one."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, [b"other"])
    error_codes = []
    with wire.KafkaConnection(cluster.nodes[1]) as connection:
        producer_id = connection.allocate_producer_id()
        for values in ([b"first"], [b"first"] + [b"second"] * (not cluster.is_control)):
            connection.send_batch("auth", 0, values, producer_id)
            error_codes.append(connection.read_produce_response("auth")[0])
    check_equal(error_codes, [0, 0])
    check_equal(list(wire.read_values(cluster, 0).values()), [b"other", *values])


@mark_expected_failure
def test_retry_around_other_producer(cluster):
    """As before, but another producer appends before the retry, except in the control."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    with wire.KafkaConnection(cluster.nodes[1]) as connection:
        producer_id = connection.allocate_producer_id()
        connection.send_batch("auth", 0, [b"first"], producer_id)
        check_condition(connection.read_produce_response("auth") == (0, 0), "The append has failed")
        if not cluster.is_control:
            wire.append_values(cluster, 0, [b"other"])
        connection.send_batch("auth", 0, [b"first", b"second"], producer_id)
        check_equal(connection.read_produce_response("auth"), (0, 0))


@mark_expected_failure
def test_offset_after_request_timeout(cluster):
    """The first of two pipelined requests times out in librdkafka, except in the control."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    producer = create_producer(cluster, {"socket.timeout.ms": 4000, "socket.max.fails": 0})
    producer.produce("auth", b"first")
    check_condition(not producer.flush(30), "The first record is not acknowledged")
    cluster.nodes[1].pause_process()
    offsets = []
    for _ in range(2):
        producer.produce("auth", b"later", on_delivery=lambda _, m: offsets.append(m.offset()))
        time.sleep(1 if cluster.is_control else 3)
    cluster.nodes[1].resume_process()
    producer.flush(30)
    check_equal(offsets, [1, 2])
