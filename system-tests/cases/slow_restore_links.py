"""A restore finishes on a slow link between the command and the cluster."""

from harness import network
from harness.backups import create_backup, get_target, replace_cluster
from harness.librdkafka import RecordingProducer
from harness.promise import check_promise, mark_slow

PARTITION_COUNT = 8


@mark_slow
def test_restore(cluster):
    """16 MB need 32 s at 4 Mbit/s. A control run has 100 Mbit/s."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    settings = {"batch.size": 50_000}
    producer = RecordingProducer(cluster, "auth", range(PARTITION_COUNT), 10_000, settings=settings)
    producer.append_records(200 * PARTITION_COUNT)
    create_backup(cluster)
    replace_cluster(cluster, 1, 1)
    network.cap_link(1, 100 if cluster.is_control else 4)
    result = cluster.try_command(f"restore {get_target(cluster)}", timeout_seconds=150)
    errors = [line for line in result.stderr.splitlines() if line.startswith("error")]
    check_promise(
        result.returncode == 0, "exit_status=0", f"exit_status={result.returncode} {errors}"
    )
