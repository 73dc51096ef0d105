"""One node of a mirror's source is cut off from its cluster, and still answers clients."""

import re
import time

from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewPartitions,
    NewTopic,
)

from cases.mirrors import (
    commit_offset,
    create_standby,
    get_committed_offset,
    read_report,
    start_mirror,
)
from harness import network
from harness.apache_kafka import CONTROLLER_PORT, FIRST_PORT, HOST, ApacheKafka
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import poll_until, wait_until

ATTEMPT_COUNT = 12
# After the cut, broker 1 cannot open the connection on which it would get producer IDs.
WITHOUT_IDEMPOTENCE = {"enable.idempotence": False}


class TwoBrokerKafka(ApacheKafka):
    def add_second_broker(self):
        # Opens the connection on which broker 1 forwards changes, which it cannot do after a cut.
        self.admin.create_topics([NewTopic("unused", 1, 1)], validate_only=True)["unused"].result()
        self.start_broker(2)
        self.wait_for_brokers()
        client = AdminClient({"bootstrap.servers": self.get_addresses([2]), "log_level": 0})
        wait_until("broker 2 serves", lambda: len(client.list_topics(timeout=60).brokers) == 2, 60)

    def get_addresses(self, broker_ids):
        return ",".join(f"{HOST}:{FIRST_PORT + broker_id - 1}" for broker_id in broker_ids)

    def cut_controller_link(self):
        """Returns when the controller has fenced broker 2. Broker 1 keeps its connections."""
        flags = ["--tcp", "--numeric", "--processes", "dport", "=", str(CONTROLLER_PORT)]
        pattern = rf":(\d+) +\S+:{CONTROLLER_PORT} .*pid={self._processes[1].pid},"
        ports = ",".join(re.findall(pattern, network.run_command("ss", *flags)))
        network.set_rules([f"tcp dport {CONTROLLER_PORT} tcp sport != {{{ports}}} counter drop"])
        wait_until("broker 2 is fenced", lambda: 2 not in self._read_metadata().brokers, 60, 1)

    def _read_metadata(self):
        """Replaces the admin client, so that it knows only what broker 1 reports."""
        self.admin = AdminClient({"bootstrap.servers": self.get_bootstrap(), "log_level": 0})
        return self.admin.list_topics(timeout=10)


def start_kafka_with_second_leader(cluster):
    """Broker 2 leads the topic auth, which has 100 records on both brokers."""
    kafka = TwoBrokerKafka(cluster)
    kafka.add_second_broker()
    topic = NewTopic("auth", 1, replica_assignment=[[2, 1]])
    kafka.admin.create_topics([topic])["auth"].result()
    RecordingProducer(kafka, "auth").append_records(100)
    return kafka


def check_successful_runs(target, source_addresses, expected_counts):
    """All nodes answer, so each `mirror --once` must copy expected_counts, by topic."""
    for _ in range(ATTEMPT_COUNT):
        target.run_command(f"mirror --source {source_addresses} --once")
        check_equal(
            {topic: target.count_records(topic) for topic in expected_counts}, expected_counts
        )
        for topic in expected_counts:
            target.try_command(f"topic delete {topic} --yes")


@mark_slow
def test_once_with_cut_off_broker(cluster):
    """The source gains a partition and a topic while broker 2 is cut off."""
    cluster.initialize(1, 1)
    kafka = TwoBrokerKafka(cluster)
    kafka.create_topic("auth")
    RecordingProducer(kafka, "auth").append_records(100)
    kafka.add_second_broker()
    if not cluster.is_control:
        kafka.cut_controller_link()
    kafka.admin.create_partitions([NewPartitions("auth", 2)])["auth"].result()
    kafka.create_topic("later")
    RecordingProducer(kafka, "auth", [1]).append_records(50)
    RecordingProducer(kafka, "later").append_records(10)
    check_successful_runs(cluster, kafka.get_addresses([2, 1]), {"auth": 150, "later": 10})


@mark_slow
def test_once_with_cut_off_node(cluster):
    """The source gains a topic while node 2 is cut off."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").append_records(100)
    standby = create_standby(cluster)
    if not cluster.is_control:
        cluster.cut_links([2])
    time.sleep(10)
    cluster.run_command("topic create later", node_ids=[1, 3])
    cluster.run_command("append later", input_text="record\n" * 10, node_ids=[1, 3])
    check_successful_runs(standby, cluster.get_bootstrap([2, 1, 3]), {"auth": 100, "later": 10})


@mark_slow
def test_deposed_leader(cluster):
    """Broker 2 leads the partition until it is cut off. The source loses no record."""
    cluster.initialize(1, 1)
    kafka = start_kafka_with_second_leader(cluster)
    mirror = cluster.start_command(f"mirror --source {kafka.get_addresses([1, 2])}")
    cluster.before_kill.callback(mirror.kill)
    wait_until("the records are mirrored", lambda: cluster.count_records("auth") == 100, 60)
    if not cluster.is_control:
        kafka.cut_controller_link()
    producer = RecordingProducer(kafka, "auth", settings=WITHOUT_IDEMPOTENCE).start_load(100)
    poll_until(lambda: mirror.poll() is not None, 40)
    producer.stop_load()
    check_equal(producer.find_violations(), [])
    error = "" if mirror.poll() is None else mirror.stderr.read()
    check_promise(mirror.poll() is None, "the mirror runs", f"exit_status={mirror.poll()} {error}")


@mark_slow
def test_once_with_deposed_leader(cluster):
    """Broker 2 leads the partition until it is cut off. Its successor takes further appends."""
    cluster.initialize(1, 1)
    kafka = start_kafka_with_second_leader(cluster)
    if not cluster.is_control:
        kafka.cut_controller_link()
    RecordingProducer(kafka, "auth", settings=WITHOUT_IDEMPOTENCE).append_records(50)
    check_successful_runs(cluster, kafka.get_addresses([2, 1]), {"auth": 150})


@mark_slow
def test_once_with_only_cut_off_broker(cluster):
    """The mirror reaches only the broker that does not know the new topic."""
    cluster.initialize(1, 1)
    kafka = TwoBrokerKafka(cluster)
    kafka.add_second_broker()
    kafka.admin.create_topics([NewTopic("auth", 1, replica_assignment=[[2]])])["auth"].result()
    RecordingProducer(kafka, "auth").append_records(100)
    kafka.cut_controller_link()
    kafka.create_topic("later")
    kafka.kill_brokers([1])
    result = cluster.try_command(f"mirror --source {kafka.get_addresses([2])} --once")
    is_reported = f"{kafka.get_addresses([1])} of the source does not answer" in result.stderr
    check_promise(result.returncode == 1 and is_reported, "an error that names broker 1", result)


@mark_slow
def test_outdated_settings_and_partitions(cluster):
    """Broker 2 keeps reporting one partition, the policy compact and a short retention."""
    cluster.initialize(1, 1)
    kafka = TwoBrokerKafka(cluster)
    kafka.create_topic("auth", 1, {"cleanup.policy": "compact,delete", "retention.ms": 60_000})
    commit_offset(kafka, "settlement", 0)
    kafka.add_second_broker()
    kafka.cut_controller_link()
    entries = [
        ConfigEntry(key, value, incremental_operation=AlterConfigOpType.SET)
        for key, value in (("cleanup.policy", "delete"), ("retention.ms", "-1"))
    ]
    resource = ConfigResource("topic", "auth", incremental_configs=entries)
    kafka.admin.incremental_alter_configs([resource])[resource].result()
    kafka.admin.create_partitions([NewPartitions("auth", 2)])["auth"].result()
    cluster.run_command(f"mirror --source {kafka.get_addresses([1])} --once")

    def describe_settings():
        topic = cluster.require_admin("/v1/topics/auth")
        return topic["retention_ms"], topic["settings"].get("cleanup.policy")

    expected = {(*describe_settings(), 2)}
    start_mirror(kafka, cluster, "--json", kafka.get_addresses([2, 1]))
    RecordingProducer(kafka, "auth", settings=WITHOUT_IDEMPOTENCE).append_records(100)
    commit_offset(kafka, "settlement", 50)
    wait_until(
        "the commit is mirrored", lambda: get_committed_offset(cluster, "settlement") == 50, 60
    )
    time.sleep(2)
    observed = set()
    for _ in range(60):
        observed.add((*describe_settings(), read_report(cluster)["partition_count"]))
        time.sleep(0.5)
    check_equal(observed, expected)
