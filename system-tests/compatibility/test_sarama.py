"""Kills leaders under Sarama's idempotent producer, which rebuilds its batches for a retry.

The driver's mode `load` has one producer per partition, and replaces it when a record fails. It
prints `acknowledged PARTITION OFFSET KEY` or `failed PARTITION KEY: ERROR` for each record.
"""

import re
import statistics
import time

from compatibility.client_run import KCAT, SARAMA_SOURCE, DriverProcess, read_stored_keys
from compatibility.support import TIMEOUT_SECONDS, run_command, start_cluster
from harness.drivers import build_go_program
from harness.promise import mark_ci
from harness.support import check_condition, log_event, print_report, wait_until

TOPIC = "sarama"
GROUP_ID = 1
PARTITION_COUNT = 4
KILL_COUNT = 6
ACKNOWLEDGED = re.compile(r"^acknowledged (\d+) (\d+) (\d+)\n")


def wait_for_acknowledgments(driver: DriverProcess) -> None:
    """Waits until every partition has acknowledged a further record."""
    first_index = len(driver.events)

    def are_all_partitions_active() -> bool:
        driver.check_running()
        return len({event[1] for event in driver.events[first_index:]}) == PARTITION_COUNT

    wait_until("all partitions acknowledge records", are_all_partitions_active, TIMEOUT_SECONDS)


def verify_records(driver: DriverProcess, bootstrap_servers: str) -> dict[str, float]:
    stored_keys = read_stored_keys(bootstrap_servers, TOPIC)
    offsets = {(partition, key): offset for (partition, offset), key in stored_keys.items()}
    output = driver.log_path.read_text()
    violations = {
        "lost_count": sum(
            (partition, key) not in offsets for _, partition, _, key in driver.events
        ),
        "wrong_offset_count": sum(
            offsets.get((partition, key), offset) != offset
            for _, partition, offset, key in driver.events
        ),
        "duplicate_count": len(stored_keys) - len(offsets),
    }
    batch_sizes = [float(size) for size in re.findall(r"mean batch size (\S+)", output)]
    report = {
        **violations,
        "acknowledged_count": len(driver.events),
        "failed_count": len(re.findall(r" failed \d+ \d+:", output)),
        "records_per_batch": round(statistics.mean(batch_sizes), 1),
    }
    check_condition(
        not any(violations.values()), f"The log contradicts the acknowledgments: {report}"
    )
    check_condition(report["records_per_batch"] > 1, f"All batches had one record: {report}")
    return report


def verify_timestamp_lookup(bootstrap_servers: str) -> None:
    """Sarama leaves the highest timestamp in the header of a batch unset."""
    output = run_command([*KCAT, "-Q", "-b", bootstrap_servers, "-t", f"{TOPIC}:0:1"]).strip()
    check_condition(
        output.endswith("offset 0"), f"Expected offset 0 for timestamp 1: output={output}"
    )


@mark_ci
def test_idempotent_producer(directory):
    with start_cluster(directory, node_count=3, group_count=1) as cluster:
        cluster.run_admin_command("topic", "create", TOPIC, "--partitions", str(PARTITION_COUNT))
        command = [
            build_go_program(cluster, SARAMA_SOURCE),
            "load",
            cluster.bootstrap_servers,
            TOPIC,
        ]
        driver = DriverProcess(command, ACKNOWLEDGED, cluster.directory / "sarama.log")
        try:
            wait_for_acknowledgments(driver)
            for kill_index in range(KILL_COUNT):
                log_event(f"Killing the leader: kill_index={kill_index}")
                cluster.kill_leader(GROUP_ID)
                # Responses that were already sent must not count as progress.
                time.sleep(1)
                wait_for_acknowledgments(driver)
                cluster.restart_cluster()
        finally:
            driver.kill_process()
        report = verify_records(driver, cluster.bootstrap_servers)
        verify_timestamp_lookup(cluster.bootstrap_servers)
        print_report(report)
