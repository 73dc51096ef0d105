"""Two calls with equal records do not end the refusal of a kafkajs backlog after an extension."""

from harness.drivers import start_kafkajs
from harness.promise import check_equal
from harness.support import log_event

CALL_COUNT = 20_000


def test_backlog_with_two_equal_calls(cluster):
    """In a control run, all calls are distinct."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    equal_call_count = 0 if cluster.is_control else 2
    producer = start_kafkajs(
        "kafkajs_backlog_producer.js", cluster.get_bootstrap(), "auth", CALL_COUNT, equal_call_count
    )
    producer.read_line()
    cluster.run_command("topic extend auth --partitions 2")
    producer.write_line()
    sent_count = int(producer.read_line())
    stored_count = cluster.list_partitions("auth")[1]["end_offset"]
    log_event(f"RESULT {equal_call_count=} {sent_count=} {stored_count=}")
    check_equal(f"lost_count={max(0, sent_count - stored_count)}", "lost_count=0")
