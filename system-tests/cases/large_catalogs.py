"""The catalog grows to five voters at 30 hosts and shrinks at 20, also while its voters fail."""

import time

from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise
from harness.support import log_event, poll_until

PARTITIONS = range(32)


def get_catalog(cluster):
    return cluster.get_status().get("catalog") or {"voters": [], "learners": [], "leader": None}


def check_voter_count(cluster, voter_count):
    def has_count():
        return len(get_catalog(cluster)["voters"]) == voter_count and cluster.is_healthy()

    actual = poll_until(has_count, 120, 1)
    log_event(f"STEP catalog={get_catalog(cluster)}")
    check_promise(actual, f"{voter_count} voters", (get_catalog(cluster), cluster.list_problems()))


def check_appends(cluster, topic, step):
    start_time = time.monotonic()
    count = RecordingProducer(cluster, topic, PARTITIONS).try_appends(len(PARTITIONS), 30)
    log_event(f"STEP {step}: {count=} seconds={time.monotonic() - start_time:.1f}")
    check_equal(count, len(PARTITIONS))


def select_victims(cluster, node_ids):
    """Returns those of node_ids whose failure leaves each data group a majority."""
    victim_ids, groups = [], cluster.get_status()["groups"]
    for node_id in node_ids:
        if all(len({node_id, *victim_ids} & set(group["voters"])) < 2 for group in groups):
            victim_ids.append(node_id)
    return victim_ids


def test_voters_fail_while_count_changes(cluster):
    """A control run has no faults."""

    def kill_nodes(node_ids):
        log_event(f"STEP kill {node_ids}")
        cluster.kill_nodes([] if cluster.is_control else node_ids)

    def restart_nodes():
        cluster.start_nodes([node_id for node_id, n in cluster.nodes.items() if not n.process])

    cluster.heap_mb = 128
    cluster.set_zones(["a", "b", "c"] * 11)
    nodes, cluster.nodes = cluster.nodes, {}
    cluster.nodes = {node_id: nodes[node_id] for node_id in range(1, 30)}
    cluster.initialize(29, 8)
    cluster.create_topic("auth", len(PARTITIONS))
    producer = RecordingProducer(cluster, "auth", PARTITIONS).start_load(200)
    # One voter is down while the count rises, and the leader fails during that change.
    catalog = get_catalog(cluster)
    kill_nodes([next(node_id for node_id in catalog["voters"] if node_id != catalog["leader"])])
    cluster.nodes = nodes
    for node_id in range(30, 34):
        cluster.start_node(node_id)
    poll_until(lambda: (c := get_catalog(cluster))["learners"] or len(c["voters"]) > 3, 60, 0.02)
    log_event(f"STEP catalog={get_catalog(cluster)}")
    kill_nodes([catalog["leader"]])
    time.sleep(3)
    restart_nodes()
    check_voter_count(cluster, 5)
    catalog = get_catalog(cluster)
    kill_nodes(
        select_victims(cluster, [catalog["leader"], *set(catalog["voters"]) - {catalog["leader"]}])[
            :2
        ]
    )
    cluster.run_command(f"topic create later --partitions {len(PARTITIONS)}")
    check_appends(cluster, "later", "two voters are down")
    restart_nodes()
    check_voter_count(cluster, 5)
    # Without a quorum of the catalog, every data group loses its leader.
    leader_ids = [group["leader"] for group in cluster.get_status()["groups"]]
    victim_ids = select_victims(cluster, list(dict.fromkeys(catalog["voters"] + leader_ids)))
    kill_nodes(victim_ids[:3])
    time.sleep(3)
    kill_nodes(victim_ids[3:])
    check_appends(cluster, "later", "no quorum")
    restart_nodes()
    check_voter_count(cluster, 5)
    # The shrink retires three of the five voters, one of which is dead.
    catalog = get_catalog(cluster)
    retired_ids = list(dict.fromkeys([*catalog["voters"][:3], *range(33, 0, -1)]))[:13]
    kill_nodes(retired_ids[:1])
    operation_id = cluster.submit_operation(type="retire_nodes", nodes=retired_ids)
    time.sleep(1)
    if leader_id := get_catalog(cluster)["leader"]:
        kill_nodes([leader_id])
        if not cluster.is_control:
            cluster.start_nodes([leader_id])
    operation = cluster.wait_for_operation(operation_id, 180)
    check_promise(operation.get("state") == "succeeded", "the retirement succeeds", operation)
    check_no_exit(cluster)
    cluster.kill_nodes(retired_ids)
    check_voter_count(cluster, 3)
    check_equal(producer.stop_load().find_violations(), [])
