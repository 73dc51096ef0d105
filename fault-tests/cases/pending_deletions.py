"""A topic that a deletion reports as absent acknowledges no append, and its name is free."""

from harness import wire
from harness.promise import check_promise
from harness.support import log_event, wait_until


def test_retry_by_name(cluster):
    """The owner is cut off from the catalog, except in a control run."""
    partition = cluster.create_separate_partition()
    wait_until("an append succeeds", lambda: wire.append_values(cluster, partition, [b"a"]), 20)
    if not cluster.is_control:
        cluster.cut_links([4, 5, 6])
    results = [cluster.nodes[1].call_admin("/v1/topics/delete", {"name": "auth"}) for _ in range(2)]
    log_event(f"results={results}")
    cluster.try_command("topic delete auth --yes", node_ids=[1])
    acknowledged = wire.append_values(cluster, partition, [b"b"], 2, [4, 5, 6])
    creation = cluster.nodes[1].call_admin("/v1/topics", {"names": ["auth"], "partition_count": 1})
    check_promise(
        results[1][0] == 503 or (not acknowledged and creation[0] == 200),
        "status 503 for the retry, or no acknowledgment and a free name",
        f"statuses={[result[0] for result in results]} {acknowledged=} creation={creation[0]}",
    )
