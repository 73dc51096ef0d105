"""The client library refuses a record above max.message.bytes, and stores the later ones."""

import time

from harness.drivers import start_client_library
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import start_thread

RECORD_COUNT = 500
OVERSIZED_INDEX = 5


def test_appends_behind_oversized_record(cluster):
    """One record has 70,000 bytes, and the others 100. In a control run all have 100."""
    cluster.initialize(1, 1)
    cluster.run_command("topic create auth --setting max.message.bytes=65536")
    sizes = [100] * RECORD_COUNT
    if not cluster.is_control:
        sizes[OVERSIZED_INDEX] = 70_000
    arguments = cluster.get_bootstrap(), "auth", 30_000
    producer = start_client_library("LibraryLineProducer.java", *arguments)
    producer.read_line()
    lines = [f"0 {index:05}".ljust(size, "x") for index, size in enumerate(sizes)]
    producer.write_line("\n".join(lines))
    results = [producer.read_line() for _ in sizes]
    refused_count = sum("Refused" in line and int(line[:5]) != OVERSIZED_INDEX for line in results)
    check_equal(f"valid records: {refused_count=}", "valid records: refused_count=0")


@mark_slow
@mark_expected_failure
def test_oversized_records_at_leader_changes(cluster):
    """Every seventh record is oversized, and a quota keeps batches in flight.

    The leader stops, and the next one is killed. A control run has no fault.
    """

    def fail_leaders():
        for stop_nodes in () if cluster.is_control else (cluster.stop_nodes, cluster.kill_nodes):
            time.sleep(5)
            leader_ids = [cluster.get_group()["leader"]]
            stop_nodes(leader_ids)
            cluster.add_nodes(leader_ids)

    cluster.initialize(3, 1)
    cluster.run_command("topic create auth --setting max.message.bytes=150000")
    cluster.run_command("quota set --for-client-id '*' --producer-byte-rate 400000")
    arguments = cluster.get_bootstrap(), "auth", 100_000
    producer = start_client_library("LibraryLineProducer.java", *arguments)
    cluster.before_kill.callback(producer.kill)
    producer.read_line()
    sizes = [200_000 if index % 7 == 3 else 100 + index % 3 * 50_000 for index in range(70)]
    lines = [f"0 {index:05}".ljust(size, "x") for index, size in enumerate(sizes)]
    start_thread(lambda: producer.write_line("\n".join(lines)))
    thread = start_thread(fail_leaders)
    results = [producer.read_line() for _ in sizes]
    thread.join()
    failed_indexes = sorted(int(line[:5]) for line in results if ": offset " not in line)
    check_equal(failed_indexes, list(range(3, 70, 7)))
