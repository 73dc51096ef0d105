"""Checks that a sealed move activates, and data groups serve and elect, without the catalog.

To stop a move between seal and activation, the test first drops the packets that carry log entries
from the source's leader, which holds back the seal. It then separates the two groups, and lets the
seal commit.
"""

import time

from harness import faults, network, produce
from harness.promise import mark_ci, mark_timed
from harness.support import check_condition, log_event, print_report, wait_until
from harness.workload import TOPIC, Workload, summarize_load
from scenarios.cluster import Cluster

MOVED_TOPIC = "moved"
MOVED_PARTITION_COUNT = 20
# One seal has this many partitions. The separation of the groups holds back the next seal.
SEALED_PARTITION_COUNT = 16
MAX_ACTIVATION_SECONDS = 2
MAX_FAILOVER_LATENCY = "5s"


def seal_partitions(cluster, source, destination, moved_indexes, unmoved_index):
    """Returns the ID of a move whose seal is committed and cannot reach the destination."""
    leader_id = source["leader"]
    follower_ids = set(source["voters"]) - {leader_id}
    network.set_rules(network.create_entry_drop_rules(leader_id, follower_ids, cluster.peer_port))
    time.sleep(1)
    check_condition(not network.has_dropped_packets(), "The idle source group sends large packets")
    partitions = [f"{MOVED_TOPIC}:{index}" for index in moved_indexes]
    spec = {"type": "move", "partitions": partitions, "to_group": destination["id"]}
    operation_id = cluster.admin.submit_operation(spec)
    wait_until("the source's leader sends the seal", network.has_dropped_packets, 30)
    network.set_rules(network.create_partition_rules(source["voters"], destination["voters"]))
    # This append follows the seal in the source's log, so its acknowledgment shows the commit.
    cluster.wait_for_append([leader_id], MOVED_TOPIC, unmoved_index, "after the seal")
    return operation_id


def check_no_owner(cluster, node_ids, partition_index):
    results = [
        cluster.append_record(node_id, MOVED_TOPIC, partition_index, "refused")
        for node_id in node_ids
    ]
    check_condition(
        all(result.error_code in produce.REFUSAL_ERROR_CODES for result in results),
        f"Expected a sealed and inactive partition: node_ids={node_ids} results={results}",
    )


def measure_activation(cluster, source, destination, moved_indexes):
    """Kills the source's leader too, heals the network, and times the first appends."""
    with faults.kill_nodes(cluster, [source["leader"]]):
        network.set_rules([])
        start_time = time.monotonic()
        candidate_ids = [destination["leader"]]
        offsets = [
            cluster.wait_for_append(candidate_ids, MOVED_TOPIC, index, "after the move")[1]
            for index in moved_indexes
        ]
        activation_seconds = round(time.monotonic() - start_time, 3)
    log_event(f"activated: activation_seconds={activation_seconds}")
    check_condition(set(offsets) == {1}, f"Expected offset 1 in each partition: offsets={offsets}")
    check_condition(
        activation_seconds <= MAX_ACTIVATION_SECONDS,
        f"Activation took too long: activation_seconds={activation_seconds}",
    )
    return activation_seconds


def check_failovers(cluster, arguments, probe_indexes_by_voters):
    """Kills and pauses each group's leader under a load that starts without the catalog."""
    bootstrap_addresses = cluster.list_addresses("kafka")
    with Workload(arguments.directory, bootstrap_addresses, arguments, 300) as workload:
        wait_until("the load has started", workload.has_started, 60)
        for voter_ids, index in probe_indexes_by_voters.items():
            for create_fault in (
                lambda node_id: faults.kill_nodes(cluster, [node_id]),
                lambda node_id: faults.pause_node(cluster.nodes[node_id]),
            ):
                for node_id in voter_ids:
                    cluster.nodes[node_id].wait_until_live()
                time.sleep(3)
                leader_id, _ = cluster.wait_for_append(voter_ids, MOVED_TOPIC, index, "probe")
                with create_fault(leader_id):
                    other_ids = sorted(set(voter_ids) - {leader_id})
                    cluster.wait_for_append(other_ids, MOVED_TOPIC, index, "probe")
                    time.sleep(2)
        time.sleep(2)
        load = summarize_load(workload.stop_load())
        verification = workload.verify_history(
            bootstrap_addresses, f"--max-latency={MAX_FAILOVER_LATENCY}"
        )
    check_condition(
        load["reads"]["tail_record_count"] > 0 and load["reads"]["unread_record_count"] == 0,
        f"The tail readers did not receive every append: {load}",
    )
    return {"load": load, "verification": verification}


@mark_ci
@mark_timed
def test_catalog_outage(create_arguments):
    arguments = create_arguments(rate=2000, partitions=200, clients=20, client="light")
    cluster = Cluster(arguments.directory, node_count=9, group_count=3)
    source_id, destination_id = [group["id"] for group in cluster.list_separate_groups()]
    cluster.create_topic(TOPIC, arguments.partitions, [source_id, destination_id])
    cluster.create_topic(MOVED_TOPIC, MOVED_PARTITION_COUNT + 1, [source_id])
    catalog_ids = cluster.admin.get_status()["catalog"]["voters"]
    source, destination = cluster.list_separate_groups()
    unmoved_index, *moved_indexes = range(MOVED_PARTITION_COUNT + 1)
    for index in moved_indexes:
        cluster.wait_for_append(source["voters"], MOVED_TOPIC, index, "before the move")
    operation_id = seal_partitions(cluster, source, destination, moved_indexes, unmoved_index)

    with faults.kill_nodes(cluster, catalog_ids):
        voter_ids = source["voters"] + destination["voters"]
        sealed_indexes = moved_indexes[:SEALED_PARTITION_COUNT]
        for index in (sealed_indexes[0], sealed_indexes[-1]):
            check_no_owner(cluster, voter_ids, index)
        activation_seconds = measure_activation(cluster, source, destination, sealed_indexes)
        voter_ids.remove(source["leader"])
        for index in moved_indexes[SEALED_PARTITION_COUNT:]:
            _, offset = cluster.wait_for_append(voter_ids, MOVED_TOPIC, index, "after the move")
            check_condition(offset == 1, f"Expected offset 1: {index=} {offset=}")
        probe_indexes_by_voters = {
            tuple(source["voters"]): unmoved_index,
            tuple(destination["voters"]): moved_indexes[0],
        }
        report = check_failovers(cluster, arguments, probe_indexes_by_voters)
        for index in (sealed_indexes[-1], moved_indexes[-1]):
            values = cluster.read_records(MOVED_TOPIC, index)
            expected_values = ["before the move", "after the move"]
            check_condition(values == expected_values, f"Wrong records: {index=} {values=}")

    operation = cluster.admin.wait_for_operation(operation_id, 60)
    check_condition(operation["state"] == "succeeded", f"Expected success: {operation}")
    cluster.admin.wait_until_healthy(60)
    cluster.destroy_nodes()
    print_report(report | {"activation_seconds": activation_seconds})
