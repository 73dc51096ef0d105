"""The clients whose appends are forwarded lose and reorder nothing in planned operations."""

import collections
import time

from harness import network
from harness.drivers import start_kafkajs
from harness.librdkafka import read_partitions
from harness.promise import check_equal
from harness.support import check_condition, log_event, poll_until, wait_until

PARTITION_COUNT = 8


def read_stored_values(cluster):
    messages = list(read_partitions(cluster, "auth", range(PARTITION_COUNT), 30))
    end_count = len({message.partition() for message in messages if message.error()})
    check_condition(end_count == PARTITION_COUNT, f"A read is incomplete: end_count={end_count}")
    return {message.value() for message in messages if not message.error()}


def check_kafkajs_sends(cluster, modes, disrupt):
    """Runs one producer per mode. kafkajs_concurrent_producer.js describes the modes.

    disrupt gets the files to which the producers print their acknowledged values.
    """
    paths = [cluster.directory / mode for mode in modes]
    arguments = ("kafkajs_concurrent_producer.js", cluster.get_bootstrap())
    producers = [start_kafkajs(*arguments, path.name, 1, stdout=path.open("w")) for path in paths]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    disrupt(paths)
    for producer in producers:
        producer.communicate("", 90)
    stored, missing_counts = read_stored_values(cluster), {}
    for path in paths:
        acknowledged = set(path.read_bytes().split())
        missing = sorted(acknowledged - stored)
        log_event(f"mode={path.name} acknowledged_count={len(acknowledged)} missing={missing[:9]}")
        seconds = collections.Counter(int(value.split(b"-")[-1]) // 1000 for value in missing)
        log_event(f"missing_counts_by_second={sorted(seconds.items())}")
        missing_counts[path.name] = len(missing)
    check_equal(missing_counts, dict.fromkeys(modes, 0))


def check_progress(paths):
    def list_stalled_modes():
        return [path.name for path in paths if path.stat().st_size == sizes[path]]

    sizes = {path: path.stat().st_size for path in paths}
    poll_until(lambda: not list_stalled_modes(), 30)
    check_equal(f"stalled={list_stalled_modes()}", "stalled=[]")


def move_partition(cluster, partition, group_id):
    spec = {"type": "move", "to_group": group_id, "partitions": [f"auth:{partition}"]}
    operation = cluster.wait_for_operation(cluster.submit_operation(**spec), 60)
    log_event(f"moved auth:{partition}: group_id={group_id} state={operation.get('state')}")
    time.sleep(0.2)


def test_kafkajs_move_between_groups_of_one_leader(cluster):
    """One node leads the source and the destination. In the control, two nodes do."""

    def find_group_ids():
        group_ids = collections.defaultdict(list)
        for group in cluster.get_status()["groups"]:
            group_ids[group["leader"]].append(group["id"])
        lists = sorted(group_ids.values(), key=len)
        return list(map(len, lists)) == [1, 1, 2] and None not in group_ids and sum(lists, [])

    def move_repeatedly(_):
        for group_id in (first_id, separate_id if cluster.is_control else second_id) * 20:
            move_partition(cluster, partition, group_id)

    cluster.initialize(3, 4)
    cluster.create_topic("auth", PARTITION_COUNT)
    time.sleep(5)
    origin_id, separate_id, first_id, second_id = wait_until("leaders are even", find_group_ids, 60)
    partition = cluster.find_partition("auth", origin_id)
    log_event(f"leaders={[(g['id'], g['leader']) for g in cluster.get_status()['groups']]}")
    check_kafkajs_sends(cluster, ["explicit_1", "explicit_2", "keyless"], move_repeatedly)


def restart_leaders(cluster):
    for group_id in (1, 2, 3, 1):
        cluster.wait_for_distinct_leaders()
        time.sleep(1)
        node_id = cluster.get_leader(group_id).node_id
        log_event(f"stopping node {node_id}")
        cluster.stop_nodes([node_id])
        cluster.add_nodes([node_id])


def initialize_three_leaders(cluster):
    cluster.initialize(3, 3)
    cluster.create_topic("auth", PARTITION_COUNT)
    cluster.wait_for_distinct_leaders()


def test_queued_kafkajs_sends_in_restart(cluster):
    """With maxInFlightRequests=1, requests wait in the client. The control has no such limit."""
    initialize_three_leaders(cluster)
    modes = ["explicit" if cluster.is_control else "queued"]
    check_kafkajs_sends(cluster, modes, lambda _: restart_leaders(cluster))


def test_idempotent_kafkajs_after_restart(cluster):
    """Producers await each call while leaders get SIGTERM. The control sends to one partition."""

    def restart_and_check_progress(paths):
        restart_leaders(cluster)
        check_progress(paths)

    initialize_three_leaders(cluster)
    suffix = "_single" if cluster.is_control else ""
    modes = [f"idempotent_awaited_{name}{suffix}" for name in ("1", "2", "gzip")]
    check_kafkajs_sends(cluster, modes, restart_and_check_progress)


def check_sends_to_cut_off_leaders(cluster, cut_seconds, modes):
    def cut_off_leaders(paths):
        for group_id in (1, 2):
            cluster.wait_for_distinct_leaders()
            if not cluster.is_control:
                cluster.cut_links([cluster.get_leader(group_id).node_id])
            time.sleep(cut_seconds)
            network.set_rules([])
            time.sleep(5)
            check_progress(paths)

    initialize_three_leaders(cluster)
    check_kafkajs_sends(cluster, modes, cut_off_leaders)


def test_kafkajs_send_to_cut_off_leader(cluster):
    """A leader is cut off from its peers for 2 s. No node stops, and no connection closes."""
    check_sends_to_cut_off_leaders(cluster, 2, ["explicit", "awaited", "single"])


def test_kafkajs_send_in_long_cut(cluster):
    """The cut outlasts the 5 s for which a node holds an append."""
    check_sends_to_cut_off_leaders(cluster, 15, ["explicit", "keyless", "awaited", "single"])


def test_kafkajs_record_per_node_in_long_cut(cluster):
    """Each call has one record for each of the three nodes."""
    check_sends_to_cut_off_leaders(cluster, 15, ["triple"])


def test_kafkajs_leaves_cut_off_node(cluster):
    """The cut does not end. The control sends one record per call."""

    def cut_off_leader(paths):
        cluster.cut_links([cluster.list_partitions("auth")[0]["leader"]])
        time.sleep(20)
        check_progress(paths)

    initialize_three_leaders(cluster)
    check_kafkajs_sends(cluster, ["single" if cluster.is_control else "awaited"], cut_off_leader)
