"""A node in maintenance fails no call of an admin client whose connections have been idle."""

import collections
import time

from harness.drivers import start_kafkajs
from harness.promise import check_equal

ADMIN_COUNT = 20


def test_kafkajs_deletion_in_maintenance(cluster):
    """A control run has no maintenance."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    driver = start_kafkajs("kafkajs_idle_admins.js", cluster.get_bootstrap(), ADMIN_COUNT)
    driver.read_line()
    time.sleep(2)
    names = [f"topic-{index}" for index in range(ADMIN_COUNT)]
    cluster.run_command(f"topic create {' '.join(names)} --partitions 1")
    if not cluster.is_control:
        cluster.run_command("node maintenance start 1 --wait")
    driver.write_line()
    results = collections.Counter(driver.read_line() for _ in names)
    check_equal(dict(results), {"ok": ADMIN_COUNT})
