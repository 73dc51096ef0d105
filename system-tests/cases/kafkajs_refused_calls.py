"""An idempotent kafkajs call with an oversized record fails with the error of that record."""

from harness.drivers import start_kafkajs
from harness.promise import check_equal

RETRY_SETTINGS = ("{}", '{"retries": 1000}')


def test_oversized_record_behind_valid_one(cluster):
    """The oversized record is for partition 1. In a control it is for partition 0."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth", 2)
    arguments = cluster.get_bootstrap(), 0 if cluster.is_control else 1
    producers = [start_kafkajs("kafkajs_refused_call.js", *arguments, r) for r in RETRY_SETTINGS]
    check_equal([producer.read_line() for producer in producers], ["MESSAGE_TOO_LARGE"] * 2)
