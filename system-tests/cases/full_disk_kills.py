"""Nodes that are killed while appends fill their disks restart, lose nothing and resume."""

import random
import time

from harness.file_systems import LoopFileSystem
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise
from harness.support import log_event, poll_until

PARTITIONS = range(400)


def test_kills_on_full_disks(cluster):
    """Appends fill all disks, and nodes are killed 12 times. A control run kills none."""
    disks = [LoopFileSystem(cluster, node_id, 420 + 30 * node_id) for node_id in (1, 2, 3)]
    cluster.initialize(3, 3)
    cluster.create_topic("auth", len(PARTITIONS))
    cluster.create_topic("archive")
    RecordingProducer(cluster, "archive", record_bytes=100_000).append_records(1000)
    settings = {"message.timeout.ms": 600_000, "queue.buffering.max.kbytes": 30_000}
    producer = RecordingProducer(cluster, "auth", PARTITIONS, 20_000, settings=settings)
    producer.start_load(400)
    for _ in range(12):
        time.sleep(random.uniform(2, 8))
        node_ids = [] if cluster.is_control else random.sample((1, 2, 3), random.randint(1, 3))
        log_event(
            f"STEP kill {node_ids} free_mb={[disk.get_free_mb() for disk in disks]}"
            f" acknowledged_count={len(producer.positions)}"
        )
        check_no_exit(cluster)
        cluster.kill_nodes(node_ids)
        for node in [cluster.start_node(node_id) for node_id in node_ids]:
            node.wait_until_live_or_exited()
    producer.stop_load(1)
    check_no_exit(cluster)
    check_equal(producer.find_violations(), [])
    cluster.run_command("topic delete archive --yes")
    cluster.create_topic("later", 3)
    check_equal(RecordingProducer(cluster, "later", range(3)).try_appends(30, 150), 30)
    log_event(f"STEP free_mb={[disk.get_free_mb() for disk in disks]}")
    check_promise(poll_until(cluster.is_healthy, 90), "healthy", cluster.list_problems())
    check_equal(producer.find_violations(), [])
