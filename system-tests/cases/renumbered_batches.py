"""The first batch of a new epoch under compression, equal records, outages and overload."""

import collections
import time

from cases.duplicates import HAS_PAYLOAD, drop_responses
from cases.producer_epochs import PacedProducer, list_failing_producers
from harness import network
from harness.drivers import start_java
from harness.librdkafka import FAILOVER_SETTINGS, create_producer, read_partitions
from harness.promise import check_equal, check_no_exit, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, wait_until

LARGE_RECORD_SETTINGS = {"message.max.bytes": 2_000_000}


def send_oversized_record(producer, partition):
    """The permanent error raises the producer's epoch."""
    errors = []
    producer.produce("auth", "x" * 1_500_000, None, partition, lambda e, _: errors.append(e))
    wait_until("the record has a result", lambda: producer.poll(0.1) and errors, 10, 0)
    time.sleep(0.05)


def read_log(cluster, partition):
    messages = read_partitions(cluster, "auth", [partition], 15)
    return {message.offset(): message.value() for message in messages if not message.error()}


def find_partition_on_node(cluster, node_id):
    groups = cluster.get_status()["groups"]
    return cluster.find_partition("auth", next(g["id"] for g in groups if g["voters"] == [node_id]))


@mark_slow
def test_retry_after_many_epochs(cluster):
    """While node 3 restarts, node 2 refuses 40 oversized records, or 20 in a control run."""
    cluster.initialize(3, 3, replication_factor=1)
    cluster.create_topic("auth", 3)
    other_partition, partition = (find_partition_on_node(cluster, node_id) for node_id in (2, 3))
    producer = create_producer(cluster, FAILOVER_SETTINGS | LARGE_RECORD_SETTINGS)
    producer.produce("auth", "first", partition=partition)
    producer.flush(10)
    results = []
    drop_responses(cluster.nodes[3], HAS_PAYLOAD)
    producer.produce(
        "auth", "second", None, partition, lambda e, m: results.append(e or m.offset())
    )
    time.sleep(0.3)
    cluster.kill_nodes([3])
    # Exceeds socket.timeout.ms, because the kernel would retransmit the response.
    time.sleep(3)
    network.set_rules([])
    for _ in range(20 if cluster.is_control else 40):
        send_oversized_record(producer, other_partition)
    cluster.start_nodes([3])
    producer.flush(12)
    log_event(f"{results=}")
    check_equal(list(read_log(cluster, partition).values()), [b"first", b"second"])
    # With any code of the protocol, the client would report the record as not persisted.
    check_equal([result.name() for result in results], ["_MSG_TIMED_OUT"])


@mark_slow
def test_equal_records_after_timeout(cluster):
    """Calls of different records begin with an equal one. All have the same event time."""

    def send_call(index, record_count):
        for value in ["begin", *(f"{index}-{number}" for number in range(record_count))]:
            producer.produce(
                "auth",
                value,
                timestamp=timestamp,
                on_delivery=lambda error, _: results.update([error.name() if error else "ok"]),
            )
        producer.flush(10)

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    timestamp, results = int(time.time()) * 1000, collections.Counter()
    producer = create_producer(cluster, FAILOVER_SETTINGS | {"message.timeout.ms": 3000})
    send_call(0, 9)
    if not cluster.is_control:
        cluster.kill_nodes([1])
        send_call(1, 9)
        cluster.add_nodes([1])
    results.clear()
    for index in range(2, 42):
        send_call(index, 9)
    log_event(f"stored_count={len(read_log(cluster, 0))}")
    check_equal(dict(results), {"ok": 400})


@mark_slow
@mark_expected_failure
def test_new_epoch_without_history(cluster):
    """The source of a move dies before its history is copied, or after it in a control run."""
    cluster.initialize(3, 3, replication_factor=1)
    cluster.create_topic("auth", 6)
    groups = {group["voters"][0]: group["id"] for group in cluster.get_status()["groups"]}
    moved = cluster.find_partition("auth", groups[2])
    if not cluster.is_control:
        cluster.append_megabytes(f"auth:{moved}", 20)
    settings = {"message.timeout.ms": 3000, "linger.ms": 100} | LARGE_RECORD_SETTINGS
    producer = create_producer(cluster, settings)
    for value in ("first", "second"):
        producer.produce("auth", value, partition=moved)
    producer.flush(10)
    network.cap_link(2, 10)
    cluster.submit_operation(type="move", partitions=[f"auth:{moved}"], to_group=groups[3])
    time.sleep(3)
    check_condition(cluster.list_partitions("auth")[moved]["group"] == groups[3], "No move")
    cluster.kill_nodes([2])
    send_oversized_record(producer, cluster.find_partition("auth", groups[1]))
    errors = []
    for _ in range(4):
        producer.produce("auth", "later", None, moved, lambda e, _: errors.append(e and e.name()))
        producer.flush(10)
    log_event(cluster.list_partitions("auth")[moved])
    check_equal(errors, [None] * 4)


def start_compressing_producers(cluster):
    producers = [PacedProducer(cluster, "library", 2000)]
    for index, codec in enumerate(("none", "gzip", "snappy", "lz4", "zstd") * 2):
        producer = PacedProducer(cluster, f"rd{codec}{index}x", 2000 + 200 * index)
        settings = {"compression.type": codec, "linger.ms": 900 if index % 3 else 100}
        settings |= {"message.timeout.ms": 2000 + 200 * index}
        settings |= FAILOVER_SETTINGS if index % 2 else {}
        producer.producer = create_producer(cluster, settings)
        producers.append(producer)
    for codec in ("gzip", "zstd"):
        producer = PacedProducer(cluster, f"java{codec}", 2500)
        settings = ("delivery.timeout.ms=2500", "request.timeout.ms=1000", "linger.ms=300")
        arguments = (cluster.get_bootstrap(), "auth", f"compression.type={codec}")
        producer.driver = start_java("LineProducer.java", *arguments, *settings)
        producers.append(producer)
    for producer in producers:
        producer.start_load()
    return producers


@mark_slow
def test_compressed_batches_in_faults(cluster):
    """Responses are lost around the delivery timeouts, during moves, kills and capped links."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    cluster.create_topic("filler", 2)
    producers = start_compressing_producers(cluster)
    condition = f"tcp sport {cluster.nodes[1].ports['kafka']} {HAS_PAYLOAD}"
    for index in range(9):
        time.sleep(3)
        group_id = 1 + index % 2
        leader_id = cluster.get_leader(3 - group_id).node_id
        if index % 3 == 2:
            network.cap_link(leader_id, 4)
            cluster.try_command(
                f"append filler:{cluster.find_partition('filler', 3 - group_id)}",
                ("x" * 100_000 + "\n") * 15,
                10,
            )
            network.cap_link(leader_id, 1000)
        network.set_rules([network.create_drop_rule([1, 2, 3], [network.CLIENT_ID], condition)])
        time.sleep(1)
        cluster.submit_operation(type="move", partitions=["auth:0", "auth:1"], to_group=group_id)
        if index % 3 == 1:
            cluster.kill_nodes([leader_id])
        time.sleep(0.4 + 0.25 * index)
        network.set_rules([])
        if index % 3 == 1:
            cluster.add_nodes([leader_id])
    time.sleep(5)
    names = list_failing_producers(producers, 2)
    for producer in producers:
        producer.stop_requested.set()
        producer.report_success_ratio(range(producer.sent_count))
    time.sleep(2)
    check_no_exit(cluster)
    logs = [read_log(cluster, partition) for partition in range(2)]
    check_equal(names + [v for producer in producers for v in producer.find_violations(logs)], [])


@mark_slow
def test_backlog_behind_partly_expired_batch(cluster):
    """1,000 records, which were never sent, wait behind a stored batch that expires in part."""

    def send_record(value):
        producer.produce("auth", value, on_delivery=lambda e, m: errors.update({m.value(): e}))

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    settings = {"linger.ms": 10_000, "message.timeout.ms": 20_000, "max.in.flight": 1}
    producer, errors = create_producer(cluster, settings), {}
    send_record("first")
    producer.flush(30)
    send_record("second")
    time.sleep(9)
    send_record("third")
    drop_responses(cluster.nodes[1], HAS_PAYLOAD)
    time.sleep(2)
    backlog = [f"backlog-{index}".encode() for index in range(1000)]
    for value in backlog:
        send_record(value)
    if not cluster.is_control:
        wait_until("a record expires", lambda: producer.poll(0.1) or len(errors) > 1, 20)
    network.set_rules([])
    producer.flush(30)
    values = list(read_log(cluster, 0).values())
    log_event(f"stored_count={len(values)} first_values={values[:5]}")
    counts = collections.Counter(errors[value] and errors[value].name() for value in backlog)
    check_equal(dict(counts), {None: 1000})
