"""A promoted or restored partition serves its clients across its gap, and after a recovery."""

import json
import time

from cases.mirrors import (
    PROMOTION_GAPS,
    commit_offset,
    create_standby,
    mirror_once,
    read_report,
    start_mirror,
    write_records,
)
from harness import wire
from harness.apache_kafka import ApacheKafka
from harness.backups import create_backup, replace_cluster, restore_backup
from harness.drivers import start_kafkajs
from harness.librdkafka import RecordingProducer, create_consumer
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, poll_until, wait_until

MAX_REQUESTS_PER_SECOND = 20


def create_restored_partition(cluster):
    """The partition has 100 records and then a gap. The group settlement has the commit 90."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    write_records(cluster, "auth", 100)
    commit_offset(cluster, "settlement", 90)
    create_backup(cluster)
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    cluster.run_command("partition resume --all")


def test_idle_consumer_at_final_gap(cluster):
    """The control appends one record behind the gap."""
    create_restored_partition(cluster)
    if cluster.is_control:
        cluster.run_command("append auth:0", input_text="second\n")
    consumer = start_kafkajs("kafkajs_consumer.js", cluster.get_bootstrap())
    cluster.before_kill.callback(consumer.kill)
    consumer.read_line()
    time.sleep(12)
    clients = json.loads(cluster.run_command("client top --by client-id --json"))["clients"]
    rate = sum(c["requests_per_second"] for c in clients if c["client"]["client_id"] == "kafkajs")
    check_promise(0 < rate < MAX_REQUESTS_PER_SECOND, "about 3 requests per second", f"{rate=:.0f}")


def test_consumer_lag_across_gap(cluster):
    """Two of the three nodes get the partition's bounds from its leader."""
    create_restored_partition(cluster)
    write_records(cluster, "auth", 5)
    for node_id in cluster.list_running_ids():
        lags = json.loads(cluster.run_command("consumer lag settlement --json", node_ids=[node_id]))
        check_equal([row["lag"] for row in lags["lags"]], [15])


def test_group_crosses_gap_of_promotion(cluster):
    """The source has 50 unmirrored records, whose offsets the standby must not assign again."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    write_records(cluster, "auth", 100)
    commit_offset(cluster, "settlement", 90)
    standby = create_standby(cluster)
    mirror_once(cluster, standby)
    write_records(cluster, "auth", 50)
    standby.run_command("mirror promote")
    resume_offset = standby.list_partitions("auth")[0]["end_offset"]
    check_promise(resume_offset - 100 in PROMOTION_GAPS, "one gap after offset 100", resume_offset)
    write_records(standby, "auth", 5)
    consumer = create_consumer(standby, "settlement")
    consumer.subscribe(["auth"])
    offsets = [message.offset() for message in consumer.consume(15, 30)]
    check_equal(offsets, [*range(90, 100), *range(resume_offset, resume_offset + 5)])


def check_append_after_recovery(cluster, command_line):
    """Node 4 is down during command_line, except in a control run, and is the only survivor."""
    partition = cluster.find_partition("auth", 2)
    if cluster.is_control:
        cluster.run_command(command_line)
    time.sleep(2)
    cluster.stop_nodes([4])
    if not cluster.is_control:
        cluster.run_command(command_line)
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    cluster.kill_nodes([5, 6])
    cluster.start_nodes([4])
    wait_until("group 2 has no leader", lambda: not cluster.get_group(2)["leader"], 60)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    cluster.run_command(command_line)
    cluster.run_command(f"partition resume auth:{partition}")
    cluster.run_command(f"move auth:{partition} --to-group 1 --wait --yes")
    acknowledged = wire.append_values(cluster, partition, [b"later"])
    problem_kinds = sorted({problem["kind"] for problem in cluster.list_problems()})
    check_promise(acknowledged, "an acknowledged append", f"{acknowledged} {problem_kinds=}")


@mark_slow
def test_survivor_that_missed_promotion(cluster):
    cluster.initialize(6, 2)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", 2)
    RecordingProducer(kafka, "auth", [0, 1]).append_records(100)
    mirror_once(kafka, cluster)
    check_append_after_recovery(cluster, "mirror promote")


@mark_slow
def test_survivor_that_missed_resumption(cluster):
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 2)
    RecordingProducer(cluster, "auth", [0, 1]).append_records(100)
    create_backup(cluster)
    cluster.seed_ids = [1, 2, 3]
    replace_cluster(cluster, 6, 2)
    restore_backup(cluster)
    check_append_after_recovery(cluster, "partition resume --all")


@mark_slow
def test_lag_of_idle_partition_after_recovery(cluster):
    """Node 4 misses the mirrored records, and is the only survivor."""
    cluster.initialize(6, 2)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", 2)
    mirror_once(kafka, cluster)
    cluster.stop_nodes([4])
    RecordingProducer(kafka, "auth", [0, 1]).append_records(100)
    start_mirror(kafka, cluster, "--json")
    wait_until("the records are mirrored", lambda: cluster.count_records("auth") == 100, 60)
    cluster.kill_nodes([5, 6])
    cluster.start_nodes([4])
    wait_until("group 2 has no leader", lambda: not cluster.get_group(2)["leader"], 60)
    cluster.recover_group(2)
    has_lag = poll_until(lambda: read_report(cluster)["lag_ms"] > 5000, 30)
    check_promise(has_lag, "lag_ms above 5000", read_report(cluster))
