"""A leader that resigns for its own replacement does not get the leadership back."""

from harness.librdkafka import RecordingProducer
from harness.promise import check_promise
from harness.support import wait_until

TIMEOUT_SECONDS = 40
MAX_ELECTION_COUNT = 40


def check_replacement(cluster, node_id):
    def count_elections():
        return sum(len(node.find_log_lines("Leading: ")) for node in cluster.nodes.values())

    earlier_count = count_elections()
    operation_id = cluster.submit_operation(type="replace_node", node=node_id, with_node=4)
    operation = cluster.wait_for_operation(operation_id, TIMEOUT_SECONDS)
    election_count = count_elections() - earlier_count
    check_promise(
        operation["state"] == "succeeded" and election_count <= MAX_ELECTION_COUNT,
        f"the replacement succeeds within {TIMEOUT_SECONDS} s and {MAX_ELECTION_COUNT} elections",
        f"state={operation['state']} {election_count=} reason={operation['blocked_reason']}",
    )


def test_replacement_beside_maintenance(cluster):
    """No fault: node 2 is replaced while node 1 runs in maintenance, except in a control run."""
    cluster.initialize(3, 6)
    cluster.add_nodes([4])
    cluster.create_topic("auth", 6)
    if not cluster.is_control:
        cluster.run_command("node maintenance start 1 --wait")
    check_replacement(cluster, 2)


def test_replacement_beside_degraded_nodes(cluster):
    """Node 3 is replaced while the fsyncs of nodes 1 and 2 take 80 ms, except in a control run."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").start_load(50)
    if not cluster.is_control:
        for node_id in (1, 2):
            cluster.before_kill.callback(cluster.nodes[node_id].delay_wal_syncs(80).terminate)
        wait_until(
            "nodes 1 and 2 are degraded",
            lambda: list(cluster.get_node_states().values()).count("degraded") == 2,
            40,
        )
    check_replacement(cluster, 3)
