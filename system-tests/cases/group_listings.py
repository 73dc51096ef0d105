"""A listing of the consumer groups is complete, or fails."""

import collections
import time

import kafka

from harness import network, wire
from harness.drivers import start_java
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import log_event, start_thread, wait_until


def create_groups(cluster):
    cluster.initialize(3, 3)
    cluster.create_topic("auth")
    for name in "abcdefghijklmnop":
        wire.create_consumer_group(cluster, f"group-{name}", "auth")
    cluster.wait_for_distinct_leaders()


def test_listing_during_restart(cluster):
    """Java clients list 16 groups while each node is killed, or in the control paused for 2 s."""
    create_groups(cluster)
    results = []
    for _ in range(2):
        lister = start_java("GroupLister.java", cluster.get_bootstrap())
        start_thread(lambda lines=lister.stdout: [results.append(line.strip()) for line in lines])
    wait_until("listings succeed", lambda: len(results) > 300, 90)
    for node_id, node in cluster.nodes.items():
        if cluster.is_control:
            node.pause_process()
            time.sleep(2)
            node.resume_process()
        else:
            cluster.kill_nodes([node_id])
            cluster.add_nodes([node_id])
        cluster.wait_for_distinct_leaders()
        time.sleep(3)
    log_event(f"results={collections.Counter(results)}")
    check_equal([result for result in results if result not in ("16", "error")], [])


def test_listing_after_node_returns(cluster):
    """kafka-python connects while a node is down, or in the control before, and lists later."""

    def create_client():
        return kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap([1, 2]))

    create_groups(cluster)
    client = cluster.is_control and create_client()
    cluster.stop_nodes([3])
    time.sleep(10)
    client = client or create_client()
    cluster.add_nodes([3])
    cluster.wait_for_distinct_leaders()
    time.sleep(10)
    check_equal(f"group_count={len(client.list_consumer_groups())}", "group_count=16")


def test_listing_by_coordinator(cluster):
    """kafka-python lists the groups of each node, as monitoring tools do to find coordinators."""
    create_groups(cluster)
    time.sleep(3)
    client = kafka.KafkaAdminClient(bootstrap_servers=cluster.get_bootstrap())
    counts = [len(client.list_consumer_groups(broker_ids=[node_id])) for node_id in cluster.nodes]
    check_equal(f"group_count={sum(counts)}", "group_count=16")


@mark_slow
def test_listing_during_link_failure(cluster):
    """Each node in turn loses its link for 8 s, twice. In a control run, clients still reach it."""
    create_groups(cluster)
    results = []
    lister = start_java("GroupLister.java", cluster.get_bootstrap())
    start_thread(lambda: [results.append(line.strip()) for line in lister.stdout])
    wait_until("listings succeed", lambda: len(results) > 100, 90)
    time.sleep(25)  # A node lists all groups for 30 s after its start.
    for node_id in 2 * list(cluster.nodes):
        other_ids = [other_id for other_id in cluster.nodes if other_id != node_id]
        cluster.cut_links([node_id], other_ids + [network.CLIENT_ID] * (not cluster.is_control))
        time.sleep(8)
        network.set_rules([])
        time.sleep(7)
        cluster.wait_for_distinct_leaders()
        time.sleep(3)
        log_event(f"{node_id=} results={collections.Counter(results)}")
    check_equal([result for result in results if result not in ("16", "error")], [])


@mark_slow
def test_listing_with_one_failed_link(cluster):
    """The link from a former leader to its successor fails 8 s after the transfer."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.create_consumer_group(cluster, "group-a", "auth")
    results = []
    lister = start_java("GroupLister.java", cluster.get_bootstrap())
    start_thread(lambda: [results.append(line.strip()) for line in lister.stdout])
    time.sleep(22)
    former_id = cluster.list_followers()[0].node_id
    if not cluster.is_control:
        former_id = cluster.get_leader().node_id
    cluster.run_command(f"node maintenance start {former_id} --wait")
    cluster.run_command(f"node maintenance stop {former_id} --wait")
    time.sleep(8)
    cluster.cut_links([former_id], [cluster.get_leader().node_id])
    counts = []
    for _ in range(5):
        earlier_count = results.count("1")
        time.sleep(5)
        counts.append(results.count("1") - earlier_count)
    check_promise(counts[-1], "listings succeed", f"{counts=}")
