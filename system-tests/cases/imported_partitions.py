"""A promoted or restored partition serves its clients across its gap, and after a recovery."""

import json
import time

from cases.mirrors import commit_offset, write_records
from harness.backups import create_backup, replace_cluster, restore_backup
from harness.drivers import start_kafkajs
from harness.promise import check_equal, check_promise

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
