"""kafka-python continues at its quota's rate when its large requests wait for the quota."""

import logging
import os

import kafka

from harness.promise import check_equal
from harness.support import log_event, poll_until
from harness.users import create_certified_user

RECORD_COUNT = 30


def check_producer(cluster, settings):
    """Sends 11 s of the quota. A control run has no quota."""
    if not cluster.is_control:
        cluster.run_command("quota set --for-client-id '*' --producer-byte-rate 400000")
    cluster.create_topic("auth")
    logging.getLogger("kafka").addHandler(logging.FileHandler(cluster.directory / "client.log"))
    logging.getLogger("kafka").setLevel(logging.INFO)
    producer = kafka.KafkaProducer(
        bootstrap_servers=cluster.get_bootstrap(), acks="all", **settings
    )
    futures = [producer.send("auth", os.urandom(150_000)) for _ in range(RECORD_COUNT)]
    poll_until(lambda: all(future.is_done for future in futures), 20)
    errors = {repr(future.exception) for future in futures}
    log_event(f"{kafka.__version__=} {errors=} stored_count={cluster.count_records('auth')}")
    acknowledged_count = sum(future.succeeded() for future in futures)
    producer.close(0)
    check_equal(f"{acknowledged_count=}", f"acknowledged_count={RECORD_COUNT}")


def test_with_tls(cluster):
    cluster.enable_tls()
    cluster.initialize(1, 1)
    context = create_certified_user(cluster, "app", "write", "auth")
    check_producer(cluster, {"security_protocol": "SSL", "ssl_context": context})


def test_without_tls(cluster):
    cluster.initialize(1, 1)
    check_producer(cluster, {})
