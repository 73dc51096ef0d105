"""An idempotent Sarama producer continues in a topic that is created again."""

import time

from harness.drivers import Driver, build_go_program
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition, log_event


@mark_expected_failure
def test_records_after_recreation(cluster):
    """The producer has the settings of docs/clients.md. The control keeps the topic."""

    def append_record(value):
        start_time = time.monotonic()
        producer.write_line(value)
        result = producer.read_line()
        log_event(f"{value}: {result} seconds={time.monotonic() - start_time:.2f}")
        return result.endswith("error=<nil>")

    program = build_go_program(cluster, "sarama_idempotent_producer.go")
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    producer = Driver(program, cluster.get_bootstrap())
    producer.read_line()
    check_condition(append_record("old"), "The first append has failed")
    if not cluster.is_control:
        cluster.run_command("topic delete auth --yes")
        cluster.create_topic("auth")
    results = []
    for number in range(10):
        time.sleep(2)
        results.append(append_record(f"new-{number}"))
    check_equal(results, 10 * [True])
