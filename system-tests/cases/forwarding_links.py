"""kafkajs keeps appending while its partition's leader is reachable."""

import time

from harness.drivers import start_kafkajs
from harness.promise import check_equal
from harness.support import log_event, wait_until


def test_kafkajs_across_failed_link(cluster):
    """After a move, the link between the former and the new leader fails, except in a control."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 8)
    partitions = [f"auth:{index}" for index in range(8)]

    def move_partitions(group_id):
        operation_id = cluster.submit_operation(
            type="move", partitions=partitions, to_group=group_id
        )
        cluster.wait_for_operation(operation_id, 60)

    cluster.create_topic("other", 4)
    move_partitions(2)
    paths = [cluster.directory / mode for mode in ("awaited", "awaited_single")]
    for path in paths:
        start_kafkajs(
            "kafkajs_concurrent_producer.js",
            cluster.get_bootstrap(),
            path.name,
            50,
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 30)
    move_partitions(1)
    if not cluster.is_control:
        cluster.cut_links([cluster.get_leader(1).node_id], [cluster.get_leader(2).node_id])
    time.sleep(20)
    sizes = {path: path.stat().st_size for path in paths}
    time.sleep(20)
    log_event(f"healthy={cluster.is_healthy()} problems={cluster.list_problems()}")
    stalled = [path.name for path in paths if path.stat().st_size == sizes[path]]
    check_equal(f"{stalled=}", "stalled=[]")
