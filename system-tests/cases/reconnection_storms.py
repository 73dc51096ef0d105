"""After a restart, a node serves as many TLS clients as its connection limit allows."""

import json
import os
import time

from harness import users
from harness.bench import Bench
from harness.client_delay import delay_client_packets
from harness.drivers import Driver, build_go_program
from harness.promise import check_no_exit, check_promise
from harness.support import log_event, poll_until, start_thread, wait_until

MAX_CONNECTION_COUNT = int(os.environ.get("MAX_CONNECTION_COUNT", 6990))
CLIENT_RATIO = float(os.environ.get("CLIENT_RATIO", 1.5))
DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", 0))


def test_more_clients_than_connections(cluster):
    """The clients exceed the limit by half. In a control run the limit is twice as high."""

    def read_states():
        for line in driver.stdout:
            state.update(json.loads(line))
            log_event(line.strip())

    def is_serving():
        return state["connected_count"] >= 0.9 * min(client_count, MAX_CONNECTION_COUNT)

    client_count = int(CLIENT_RATIO * MAX_CONNECTION_COUNT)
    limit = MAX_CONNECTION_COUNT * (2 if cluster.is_control else 1)
    cluster.heap_mb = max(256, limit * 150 // 1024 + 1)
    cluster.java_options = "-XX:ActiveProcessorCount=2"
    cluster.enable_tls()
    cluster.get_node(1).flags |= {"max-connections": limit, "max-connections-per-address": limit}
    cpus = sorted(os.sched_getaffinity(0))
    cluster.get_node(1).command_prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus[:2]))]
    cluster.initialize(1, 1)
    users.create_certified_user(cluster, "billing", "write", "auth")
    if DELAY_SECONDS:
        delay_client_packets(DELAY_SECONDS)
    program, state = build_go_program(cluster, "reconnecting_clients.go"), {"connected_count": 0}
    address = cluster.get_bootstrap()
    prefix = "taskset", "--cpu-list", ",".join(map(str, cpus[2:] or cpus))
    driver = Driver(*prefix, program, cluster.tls_directory, "billing", address, client_count)
    cluster.before_kill.callback(driver.kill)
    start_thread(read_states)
    wait_until("the clients have connected", is_serving, 90)
    time.sleep(5)
    cluster.kill_nodes([1])
    wait_until("the clients have disconnected", lambda: not state["connected_count"], 30)
    log_event("STEP restart")
    cluster.start_nodes([1])
    start_time = time.monotonic()
    has_recovered = poll_until(is_serving, 90)
    log_event(f"STEP seconds={time.monotonic() - start_time:.1f}")
    check_no_exit(cluster)
    check_promise(has_recovered, "90% of the connections serve a client within 90 s", state)


def test_failover_at_connection_limit(cluster):
    """1,650 TLS producers use three nodes that allow 1,747. Each node is killed, and then all."""
    cluster.java_options = "-XX:ActiveProcessorCount=2"
    cluster.enable_tls()
    for node in map(cluster.get_node, (1, 2, 3)):
        node.flags["max-connections-per-address"] = 1747
    cluster.initialize(3, 3)
    cluster.create_topic("bench", 12)
    users.create_certified_user(cluster, "load", "read,write", "bench")
    cluster.run_command("user create admin --generate-password")
    cluster.run_command("acl grant admin read --topic bench")
    prefix = cluster.tls_directory / "load"
    flags = (
        f"--tls-cert {prefix}.crt --tls-key {prefix}.key --partitions 12 --zipf 0 --timeout 120s"
    )
    flags += " --clients 1650 --record-size 2000 --rate 500 --request-timeout 10s --threads 3"
    load = Bench(cluster, "load", flags).wait_for_steady_phase()
    cluster.before_kill.callback(load.process.kill)
    for node_ids in [] if cluster.is_control else ([1], [2], [3], [1, 2, 3]):
        time.sleep(8)
        check_no_exit(cluster)
        load.begin_phase(f"kill-{''.join(map(str, node_ids))}")
        cluster.kill_nodes(node_ids)
        time.sleep(4)
        cluster.start_nodes(node_ids)
        cluster.wait_until_healthy()
    time.sleep(15)
    names = "append_count", "acknowledged_count", "max_ms"
    results = {key: [phase[name] for name in names] for key, phase in load.collect_phases().items()}
    check_promise(all(sent == done for sent, done, _ in results.values()), "no failure", results)
    check_no_exit(cluster)
    check_promise(load.is_history_valid(), "a valid history", "see the output of verify")
