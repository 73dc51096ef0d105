"""A Kafka admin request that a proxy forwards after its client has left undoes nothing."""

import contextlib
import functools
import socket
import struct
import threading
import time

from confluent_kafka.admin import AdminClient

from harness import network
from harness.drivers import JavaAdmin, start_java, start_kafkajs, start_python
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, mark_ci, mark_expected_failure
from harness.support import check_condition, start_thread

RECORD_COUNT = 1000
DELETE_TOPICS, DELETE_RECORDS, ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS = 20, 21, 33, 44
PROXY_MARK = 7
# Exceeds the time for which every client is assumed to wait.
IDLE_SECONDS = 2


class HoldingProxy:
    """Intercepts the Kafka port of node, and holds the first request with api_key."""

    def __init__(self, node, api_key):
        self._address = node.host, node.ports["kafka"]
        self._api_key = api_key
        self._is_holding = threading.Event()
        self._is_released = threading.Event()
        self._listener = socket.create_server((network.CLIENT_HOST, 0))
        rule = f"meta mark != {PROXY_MARK} ip daddr {node.host} tcp dport {self._address[1]}"
        rule += f" dnat to {network.CLIENT_HOST}:{self._listener.getsockname()[1]}"
        chain = f"chain output {{ type nat hook output priority 0; {rule}; }}"
        network.run_command("nft", "-f", "-", input_text=f"table ip proxy {{ {chain}; }}")
        start_thread(self._accept_connections)

    def wait_for_request(self):
        check_condition(self._is_holding.wait(60), f"No request has api_key={self._api_key}")

    def release_request(self):
        self._is_released.set()

    def _accept_connections(self):
        while True:
            start_thread(self._forward_requests, self._listener.accept()[0])

    def _forward_requests(self, client):
        server = socket.socket()
        server.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
        server.connect(self._address)
        start_thread(self._forward_responses, server, client)
        with contextlib.suppress(OSError):
            while prefix := client.recv(4, socket.MSG_WAITALL):
                frame = client.recv(struct.unpack(">i", prefix)[0], socket.MSG_WAITALL)
                if frame[:2] == struct.pack(">h", self._api_key) and not self._is_holding.is_set():
                    self._is_holding.set()
                    self._is_released.wait()
                server.sendall(prefix + frame)

    @staticmethod
    def _forward_responses(server, client):
        """Keeps the node's connection open after the client has left."""
        with server, client:
            while data := server.recv(65536):
                with contextlib.suppress(OSError):
                    client.sendall(data)


def check_held_request(cluster, api_key, start_driver, line, later_commands):
    """The proxy of a control run never forwards the request."""
    cluster.initialize(1, 1, 1)
    cluster.create_topic("auth")
    proxy = HoldingProxy(cluster.nodes[1], api_key)
    driver = start_driver()
    driver.write_line(line)
    proxy.wait_for_request()
    time.sleep(IDLE_SECONDS)
    driver.kill()
    for command in later_commands:
        cluster.run_command(command)
    RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)
    if not cluster.is_control:
        proxy.release_request()
    time.sleep(3)
    retention_ms = cluster.call_admin("/v1/topics/auth").get("retention_ms")
    check_equal(f"{retention_ms=}", "retention_ms=-1")
    check_equal(cluster.count_records("auth"), RECORD_COUNT)


UNLIMITED_RETENTION = "topic alter auth --retention unlimited --yes"
RECREATION = ["topic delete auth --yes", "topic create auth --partitions 1", UNLIMITED_RETENTION]


@mark_ci
def test_delete_topics(cluster):
    check_held_request(
        cluster, DELETE_TOPICS, lambda: JavaAdmin(cluster).driver, "delete auth", RECREATION
    )


def test_delete_topics_of_kafkajs(cluster):
    def start_driver():
        return start_kafkajs("kafkajs_topic_deleter.js", cluster.get_bootstrap())

    check_held_request(cluster, DELETE_TOPICS, start_driver, "auth", RECREATION)


def test_alter_configs(cluster):
    commands = ["topic alter auth --retention 30d --yes", UNLIMITED_RETENTION]
    line = "set auth retention.ms 1000"
    check_held_request(
        cluster, INCREMENTAL_ALTER_CONFIGS, lambda: JavaAdmin(cluster).driver, line, commands
    )


@mark_ci
def test_delete_records(cluster):
    def start_driver():
        return start_java("RecordDeleter.java", cluster.get_bootstrap())

    check_held_request(cluster, DELETE_RECORDS, start_driver, "", [UNLIMITED_RETENTION])


def start_topic_changer(cluster, client_name):
    return start_python("topic_changer.py", cluster.get_bootstrap(), client_name)


def test_delete_topics_of_librdkafka(cluster):
    start_driver = functools.partial(start_topic_changer, cluster, "librdkafka")
    check_held_request(cluster, DELETE_TOPICS, start_driver, "delete", RECREATION)


def test_delete_topics_of_kafka_python(cluster):
    start_driver = functools.partial(start_topic_changer, cluster, "kafka-python")
    check_held_request(cluster, DELETE_TOPICS, start_driver, "delete", RECREATION)


@mark_expected_failure
def test_alter_configs_of_librdkafka(cluster):
    start_driver = functools.partial(start_topic_changer, cluster, "librdkafka")
    check_held_request(cluster, ALTER_CONFIGS, start_driver, "1000", [UNLIMITED_RETENTION])


def test_delete_records_of_kafkajs(cluster):
    def start_driver():
        return start_kafkajs("kafkajs_record_deleter.js", cluster.get_bootstrap())

    check_held_request(cluster, DELETE_RECORDS, start_driver, "", [UNLIMITED_RETENTION])


def test_idle_clients_delete_recreated_topic(cluster):
    """The first call is refused, because it can be older than the topic. The second succeeds."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    for client_name in "kafka-python", "librdkafka":
        driver = start_topic_changer(cluster, client_name)
        driver.write_line("list")
        check_equal(driver.read_line(), "ok")
        time.sleep(IDLE_SECONDS)
        for command in RECREATION:
            cluster.run_command(command)
        for expected_result in "error", "ok":
            driver.write_line("delete")
            check_equal(driver.read_line().split()[0], expected_result)
        cluster.create_topic("auth")


def test_kafkajs_deletes_records_on_idle_connection(cluster):
    """The driver waits between its Metadata request and DeleteRecords."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    deleter = start_kafkajs("kafkajs_record_deleter.js", cluster.get_bootstrap())
    deleter.write_line("wait")
    deleter.read_line()
    time.sleep(IDLE_SECONDS)
    deleter.write_line()
    check_equal(deleter.read_line(), "ok")


@mark_ci
def test_idle_clients_change_what_others_have_changed(cluster):
    """No call fails for a change since the previous response on its connection."""
    cluster.initialize(3, 1)
    admin = JavaAdmin(cluster)
    deleter = start_java("RecordDeleter.java", cluster.get_bootstrap())
    librdkafka_admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    admin.run_command("create auth")
    admin.run_command("count-groups")
    deleter.write_line()
    check_equal(deleter.read_line(), "ok 0")
    librdkafka_admin.list_topics(timeout=30)
    time.sleep(IDLE_SECONDS)
    cluster.run_command("topic create first second --partitions 1")
    cluster.run_command(UNLIMITED_RETENTION)
    RecordingProducer(cluster, "auth").append_records(RECORD_COUNT)

    deleter.write_line()
    check_equal(deleter.read_line(), f"ok {RECORD_COUNT}")
    check_equal(admin.try_command("delete first"), "null")
    check_equal(admin.try_command("set auth retention.ms 86400000"), "null")
    librdkafka_admin.delete_topics(["second"])["second"].result()
    check_equal(cluster.require_admin("/v1/topics/auth")["retention_ms"], 86_400_000)
