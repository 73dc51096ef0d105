"""With TLS too, a client at a connection limit can retry, and displaces an idle connection."""

import time

from harness import users
from harness.client_delay import delay_client_packets
from harness.drivers import start_kafkajs
from harness.promise import check_equal
from harness.support import check_condition, poll_until, start_thread

MAX_CONNECTION_COUNT = 20
PASSWORD = "correct-horse-battery"


def initialize_cluster(cluster, max_connection_count=MAX_CONNECTION_COUNT):
    cluster.enable_tls()
    cluster.get_node(1).flags["max-connections-per-address"] = max_connection_count
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.require_admin("/v1/users", users.encode_creation("billing", password=PASSWORD))
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} --user billing")
    cluster.run_command("acl grant billing write --topic auth")


def test_idle_connections_with_certificates(cluster):
    """kafkajs producers have connected, and have sent nothing. A control run uses SCRAM."""
    initialize_cluster(cluster)
    arguments = [cluster.get_bootstrap(), cluster.tls_directory, "billing", MAX_CONNECTION_COUNT]
    arguments += [PASSWORD] if cluster.is_control else []
    driver = start_kafkajs("kafkajs_idle_producers.js", *arguments)
    cluster.before_kill.callback(driver.kill)
    check_condition(driver.read_line() == "ready", "The producers have not connected")
    time.sleep(25)
    driver.write_line()
    check_equal(driver.read_line(), "ok")


def test_eviction_during_scram(cluster):
    """12 kafkajs consumers, 300 ms away, need 24 connections. A control run permits 100."""

    def read_events():
        for line in driver.stdout:
            events.append(line.strip())

    def list_stops():
        return [event for event in events if event.startswith("stopped")]

    initialize_cluster(cluster, 100 if cluster.is_control else MAX_CONNECTION_COUNT)
    cluster.run_command("acl grant billing read --topic auth --consumer-group group-*")
    delay_client_packets(0.3)
    arguments = cluster.get_bootstrap(), cluster.tls_directory / "ca.crt", "billing", PASSWORD, 12
    driver, events = start_kafkajs("kafkajs_secure_consumers.js", *arguments), []
    cluster.before_kill.callback(driver.kill)
    start_thread(read_events)
    poll_until(list_stops, 40)
    check_condition(driver.poll() is None, f"The driver has exited: {events=}")
    check_equal(list_stops(), [])
