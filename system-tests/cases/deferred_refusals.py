"""The producer stores valid records if several of its batches exceed max.message.bytes."""

import collections

from harness.drivers import start_client_library
from harness.promise import check_equal
from harness.support import start_thread, wait_until

BURST_RECORD_COUNT = 2000
RECORD_BYTES = 1000


def create_limited_topic(cluster):
    """The limit is the example of `topic create --help`. A control run has the default."""
    cluster.initialize(1, 1)
    setting = "" if cluster.is_control else "--setting max.message.bytes=65536"
    cluster.run_command(f"topic create auth {setting}")


def create_lines():
    return [f"{index:05}".ljust(RECORD_BYTES, "x") for index in range(BURST_RECORD_COUNT)]


def test_library_burst_after_first_append(cluster):
    create_limited_topic(cluster)
    arguments = cluster.get_bootstrap(), "auth", 8000
    producer = start_client_library("LibraryLineProducer.java", *arguments)
    producer.read_line()
    producer.write_line("0 first")
    producer.read_line()
    lines = create_lines()
    start_thread(lambda: producer.write_line("\n".join(f"0 {line}" for line in lines)))
    results = [producer.read_line().split(": ", 1)[1] for _ in lines]
    failures = collections.Counter(result for result in results if "offset " not in result)
    check_equal(dict(failures), {})


def test_command_burst_after_first_line(cluster):
    create_limited_topic(cluster)
    process = cluster.start_command("append auth")
    print("first", file=process.stdin, flush=True)
    wait_until("the first line is stored", lambda: cluster.count_records("auth") == 1, 30)
    _, stderr = process.communicate("".join(f"{line}\n" for line in create_lines()), 90)
    check_equal((cluster.count_records("auth"), stderr), (1 + BURST_RECORD_COUNT, ""))
