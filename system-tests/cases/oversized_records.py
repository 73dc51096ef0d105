"""The client library refuses a record above max.message.bytes, and stores the later ones."""

from harness.drivers import start_client_library
from harness.promise import check_equal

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
