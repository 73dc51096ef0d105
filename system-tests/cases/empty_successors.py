"""A read up to the end offsets ends, also in an empty partition of a recreated topic."""

import sys

from cases.recreated_topics import append_records
from harness.drivers import start_python
from harness.promise import check_equal, mark_expected_failure


@mark_expected_failure
def test_read_to_end_offsets(cluster):
    """Only partition 0 of the new topic has records. In a control run, the old one had none."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 2)
    if not cluster.is_control:
        append_records(cluster, "old", 100, 1)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth", 2)
    append_records(cluster, "new", 5, 1)
    readers = {
        version: start_python("end_offset_reader.py", cluster.get_bootstrap(), interpreter=path)
        for version, path in {"2.0.2": "/usr/bin/python3", "2.3": sys.executable}.items()
    }
    results = {version: reader.read_remaining_lines(90) for version, reader in readers.items()}
    check_equal(results, dict.fromkeys(readers, ["reached_end=True record_count=5"]))
