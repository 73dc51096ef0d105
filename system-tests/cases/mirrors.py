"""`flotilla mirror` gives the target the source's records and commits at the same offsets."""

import json
import os
import signal
import threading
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions

from harness import wire
from harness.apache_kafka import ApacheKafka
from harness.case_cluster import CaseCluster
from harness.librdkafka import RecordingProducer, create_consumer, create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, log_event, poll_until, start_thread, wait_until

PARTITIONS = range(4)
CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
STANDBY_NODE_IDS = [11, 12, 13]
PROMOTION_GAPS = range(5 * 10**11, 9 * 10**11)


def create_standby(cluster, node_count=3):
    """Returns a second cluster, which ends with the first."""
    (cluster.directory / "standby").mkdir()
    standby = CaseCluster(cluster.directory / "standby", cluster.is_control)
    cluster.before_kill.enter_context(standby)
    standby.seed_ids = STANDBY_NODE_IDS[:node_count]
    standby.start_nodes(standby.seed_ids)
    flags = f"--expected-nodes {node_count} --replication-factor {node_count}"
    standby.run_command(f"init --groups 1 {flags}")
    standby.wait_until_healthy()
    return standby


def start_mirror(source, target, flags="", addresses=None):
    addresses = addresses or source.get_bootstrap()
    with (target.directory / "mirror.log").open("a") as log:
        command_line = f"mirror --source {addresses} --report-interval 1s {flags}"
        process = target.start_command(command_line, stdout=log, stderr=log)
    target.before_kill.callback(process.kill)
    return process


def mirror_once(source, target, flags=""):
    command_line = f"mirror --source {source.get_bootstrap()} --once --json {flags}"
    return json.loads(target.run_command(command_line))


def try_mirror(source, target):
    return target.try_command(f"mirror --source {source.get_bootstrap()} --once")


def read_report(target):
    """Returns the latest report of a mirror that start_mirror has started with --json."""
    lines = (target.directory / "mirror.log").read_text().splitlines()
    return json.loads([line for line in lines if line.startswith("{")][-1])


def check_refusal(cluster, command_line, expected_text):
    result = cluster.try_command(command_line)
    check_promise(result.returncode and expected_text in result.stderr, expected_text, result)


def read_log(cluster, topic, partitions):
    """Returns all that a consumer sees of the committed records, and the end offsets."""
    return {
        (message.partition(), message.offset()): message.error()
        or (message.timestamp()[1], message.key(), message.value(), message.headers())
        for message in read_partitions(cluster, topic, partitions, 30)
    }


def check_copy(source, target, topic, partitions=(0,)):
    expected, actual = (read_log(cluster, topic, partitions) for cluster in (source, target))
    differences = sorted(key for key in expected | actual if expected.get(key) != actual.get(key))
    log_event(f"topic={topic} record_count={len(expected) - len(partitions)}")
    check_condition(len(expected) >= len(partitions), f"The source is unreadable: topic={topic}")
    check_equal(differences[:5], [])


def commit_offset(cluster, group, offset, settings=None):
    offsets = [TopicPartition("auth", 0, offset, "metadata")]
    create_consumer(cluster, group, settings).commit(offsets=offsets, asynchronous=False)


def get_committed_offset(cluster, group):
    (result,) = create_consumer(cluster, group).committed([TopicPartition("auth", 0)], 30)
    return result.offset


class Settlement:
    """The group settlement, which commits what it has processed when it stops."""

    def __init__(self):
        self.offsets = {index: [] for index in PARTITIONS}
        self._stop_requested = threading.Event()

    def start_consumer(self, cluster):
        def poll_records():
            settings = {"auto.commit.interval.ms": 100, "fetch.queue.backoff.ms": 10}
            consumer = create_consumer(cluster, "settlement", settings)
            consumer.subscribe(["auth"])
            while not self._stop_requested.is_set():
                for message in consumer.consume(500, 0.1):
                    if not message.error():
                        self.offsets[message.partition()].append(message.offset())
            consumer.close()

        self._stop_requested.clear()
        earlier_count = self.count_records()
        self._thread = start_thread(poll_records)
        wait_until("the group reads records", lambda: self.count_records() > earlier_count, 90)

    def stop_consumer(self):
        self._stop_requested.set()
        self._thread.join()

    def count_records(self):
        return sum(map(len, self.offsets.values()))


def resize_cluster(cluster, node_ids):
    cluster.add_nodes(node_ids)
    cluster.run_command("resize --groups 2 --wait --yes")


def restart_leader(cluster):
    node_id = cluster.get_leader(1).node_id
    cluster.kill_nodes([node_id])
    time.sleep(2)
    cluster.start_nodes([node_id])
    cluster.wait_until_healthy()


def move_group(source, target, target_node_ids, disturb_source):
    """Moves the consumers under load, and then the producers, with two mirrors and faults."""
    producer = RecordingProducer(source, "auth", PARTITIONS).start_load(2000)
    group = Settlement()
    group.start_consumer(source)
    mirrors = [start_mirror(source, target) for _ in range(2)]
    wait_until("the topic is mirrored", lambda: "auth" in target.run_command("topic list"), 60)
    disturb_source()
    mirrors.pop(0).kill()
    resize_cluster(target, target_node_ids)
    mirrors.pop().kill()
    mirrors = [start_mirror(source, target) for _ in range(2)]
    restart_leader(target)
    check_equal(wire.append_values(target, 0, [b"early"], 2), {})

    group.stop_consumer()
    mirror_once(source, target)
    group.start_consumer(target)
    # The mirrors still run, and must not restore the source's commits while the group is empty.
    time.sleep(2)
    group.stop_consumer()
    time.sleep(2)
    group.start_consumer(target)
    promotion = f"mirror promote --source {source.get_bootstrap()}"
    check_refusal(target, promotion, "still takes appends")
    producer.stop_load()
    check_equal(producer.find_violations(), [])
    mirror_once(source, target)
    check_copy(source, target, "auth", PARTITIONS)
    target.run_command(promotion)
    check_equal([mirror.wait(60) for mirror in mirrors], [0, 0])

    RecordingProducer(target, "auth", PARTITIONS).append_records(400)
    end_offsets = [partition["end_offset"] for partition in target.list_partitions("auth")]
    poll_until(lambda: group.count_records() >= len(producer.positions) + 400, 60)
    group.stop_consumer()
    check_equal(group.count_records(), len(producer.positions) + 400)
    check_equal([group.offsets[i] == list(range(end_offsets[i])) for i in PARTITIONS], [True] * 4)


@mark_slow
def test_group_moves_from_kafka(cluster):
    def add_broker():
        kafka.start_broker(2)
        kafka.wait_for_brokers()
        moves = [{"topic": "auth", "partition": index, "replicas": [2]} for index in (1, 3)]
        path = kafka.directory / "reassignment.json"
        path.write_text(json.dumps({"version": 1, "partitions": moves}))
        tool = "org.apache.kafka.tools.reassign.ReassignPartitionsCommand"
        kafka.run_tool(tool, "--execute", "--reassignment-json-file", path)

        def get_leader_id():
            return kafka.admin.list_topics("auth").topics["auth"].partitions[3].leader

        wait_until("the new broker leads", lambda: get_leader_id() == 2, 60)
        kafka.kill_brokers([2])
        kafka.start_broker(2)
        kafka.wait_for_brokers()

    cluster.initialize(3, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", len(PARTITIONS))
    move_group(kafka, cluster, [4], add_broker)


@mark_slow
def test_group_moves_to_standby(cluster):
    def disturb_source():
        resize_cluster(cluster, [4])
        restart_leader(cluster)

    cluster.initialize(3, 1)
    cluster.create_topic("auth", len(PARTITIONS))
    move_group(cluster, create_standby(cluster), [14], disturb_source)


def write_records(source, topic, record_count, settings=None, value_bytes=100):
    producer = create_producer(source, settings)
    for number in range(record_count):
        value = os.urandom(value_bytes // 2).hex()
        producer.produce(topic, value, str(number % 50), 0, headers={"number": str(number)})
        if number % 40 == 39:
            producer.flush(30)
    check_condition(producer.flush(30) == 0, f"Appends have failed: topic={topic}")


def write_transactions(kafka):
    """Two producers interleave their transactions, and the log ends with an aborted one."""
    producers = [
        create_producer(kafka, {"transactional.id": name, "compression.type": "lz4"})
        for name in ("first", "second")
    ]
    for producer in producers:
        producer.init_transactions(60)
    for number in range(30):
        for producer in producers:
            producer.begin_transaction()
        for producer in producers * 2:
            producer.produce("transactional", str(number), partition=0)
            producer.flush(30)
        for index, producer in enumerate(producers):
            is_aborted = (number + index) % 3 == 0
            (producer.abort_transaction if is_aborted else producer.commit_transaction)(30)


def delete_records(kafka, topic, offset):
    for future in kafka.admin.delete_records([TopicPartition(topic, 0, offset)]).values():
        future.result()


@mark_slow
def test_kafka_logs_of_every_shape(cluster):
    cluster.initialize(3, 1)
    kafka = ApacheKafka(cluster)
    compaction = {"cleanup.policy": "compact", "segment.ms": 100, "min.cleanable.dirty.ratio": 0.01}
    settings = {
        "auth": {"retention.ms": 123_000_000},
        "transactional": {},
        "compacted": compaction,
        "stamped": {"message.timestamp.type": "LogAppendTime"},
        "large": {"max.message.bytes": 10_000_000},
        "expired": {},
    }
    for name, topic_settings in settings.items():
        kafka.create_topic(name, 1, topic_settings)
    for codec in CODECS:
        for name in ("auth", "compacted", "stamped", "expired"):
            write_records(kafka, name, 130, {"compression.type": codec})
    large = {"message.max.bytes": 9_000_000, "batch.size": 9_000_000, "linger.ms": 500}
    write_records(kafka, "large", 80, large, value_bytes=100_000)
    delete_records(kafka, "auth", 57)
    delete_records(kafka, "expired", 650)
    time.sleep(0.2)
    write_records(kafka, "compacted", 7)
    wait_until("Kafka compacts", lambda: len(read_log(kafka, "compacted", [0])) < 60, 60, 1)
    commit_offset(kafka, "settlement", 99)

    mirror = start_mirror(kafka, cluster)
    write_transactions(kafka)
    mirror_once(kafka, cluster)
    for name in settings:
        check_copy(kafka, cluster, name)
    check_equal(get_committed_offset(cluster, "settlement"), 99)
    check_equal(cluster.require_admin("/v1/topics/auth")["retention_ms"], 123_000_000)
    check_equal(cluster.require_admin("/v1/topics/compacted")["settings"]["segment.ms"], "100")
    check_equal(cluster.list_problems(), [])

    kafka.create_topic("later")
    kafka.admin.create_partitions([NewPartitions("auth", 2)])["auth"].result()
    entry = ConfigEntry("segment.ms", None, incremental_operation=AlterConfigOpType.DELETE)
    resource = ConfigResource("topic", "compacted", incremental_configs=[entry])
    kafka.admin.incremental_alter_configs([resource])[resource].result()
    RecordingProducer(kafka, "auth", [1]).append_records(10)
    write_records(kafka, "later", 10)
    delete_records(kafka, "auth", 600)
    commit_offset(kafka, "settlement", 60)

    def describe_target():
        return (
            [(entry["start_offset"], entry["end_offset"]) for entry in list_partitions("auth")],
            [entry["end_offset"] for entry in list_partitions("later")],
            "segment.ms" in cluster.require_admin("/v1/topics/compacted")["settings"],
            get_committed_offset(cluster, "settlement"),
        )

    def list_partitions(topic):
        return cluster.call_admin(f"/v1/topics/{topic}").get("partitions", [])

    expected = ([(600, 650), (0, 10)], [10], False, 60)
    poll_until(lambda: describe_target() == expected, 60, 1)
    check_equal(describe_target(), expected)
    check_equal(mirror.poll(), None)


def test_standby_compacts_its_copy(cluster):
    """Only the standby's copy is compacted, so its own cleaner must remove the records."""
    cluster.initialize(1, 1)
    flags = "--setting segment.ms=100 --setting min.compaction.lag.ms=0"
    cluster.run_command(f"topic create auth --cleanup-policy delete {flags}")
    write_records(cluster, "auth", 500)
    standby = create_standby(cluster)
    mirror_once(cluster, standby)
    standby.run_command("topic alter auth --cleanup-policy compact --yes")
    expected = {key: item for key, item in read_log(cluster, "auth", [0]).items() if key[1] >= 450}
    poll_until(lambda: read_log(standby, "auth", [0]) == expected, 90, 1)
    check_equal(sorted(read_log(standby, "auth", [0])), sorted(expected))

    write_records(cluster, "auth", 10)
    mirror_once(cluster, standby)
    check_equal(standby.list_partitions("auth")[0]["end_offset"], 510)


@mark_slow
def test_source_that_lost_records(cluster):
    """A restarted broker has fewer records, then other ones. Others are deleted or recreated."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    command_line = f"mirror --source {kafka.get_bootstrap()} --once --topic"
    for name in ("auth", "expired", "recreated"):
        kafka.create_topic(name)
        write_records(kafka, name, 100)
    mirror_once(kafka, cluster)
    expected_log = read_log(cluster, "auth", [0])

    write_records(kafka, "expired", 100)
    delete_records(kafka, "expired", 150)
    check_refusal(cluster, f"{command_line} expired", "deleted the records from offset 100")
    kafka.admin.delete_topics(["recreated"])["recreated"].result()
    check_refusal(cluster, f"{command_line} recreated", "has no topic 'recreated'")
    kafka.create_topic("recreated")
    write_records(kafka, "recreated", 200)
    check_refusal(cluster, f"{command_line} recreated", "created again")

    paused_mirror = start_mirror(kafka, cluster, "--topic auth")
    log_path = cluster.directory / "mirror.log"
    wait_until("the mirror reports", lambda: "Lag: 0 offsets" in log_path.read_text(), 60)
    paused_mirror.send_signal(signal.SIGSTOP)
    kafka.kill_brokers([1])
    kafka.erase_partition(1, "auth", 0)
    kafka.start_broker(1)
    kafka.wait_for_brokers()
    write_records(kafka, "auth", 99)
    check_refusal(cluster, f"{command_line} auth", "ends below offset 100")
    write_records(kafka, "auth", 99)
    check_refusal(cluster, f"{command_line} auth", "no longer has the mirrored record at offset 99")
    paused_mirror.send_signal(signal.SIGCONT)
    check_equal(paused_mirror.wait(60), 1)
    check_promise(read_log(cluster, "auth", [0]) == expected_log, "an unchanged copy", "compared")


def test_group_id_beyond_limit(cluster):
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    write_records(kafka, "auth", 100)
    for group in ("g" * 2000, "g" * 255):
        commit_offset(kafka, group, 50)
    result = cluster.try_command(f"mirror --source {kafka.get_bootstrap()} --once")
    is_reported = "its ID has 2000 characters" in result.stderr
    check_promise(result.returncode == 0 and is_reported, "success and a warning", result)
    check_equal(get_committed_offset(cluster, "g" * 255), 50)


def test_promotion_without_source(cluster):
    """The source has TLS and SCRAM. It is lost with a commit beyond the mirrored records."""
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.create_topic("taken")
    cluster.run_command("user create admin")
    cluster.run_command("acl grant admin write --topic auth")
    cluster.run_command("append auth", input_text="record\n" * 10)
    password_path = cluster.directory / "password"
    password_path.write_text("a-long-password")
    cluster.run_command(f"user create mirror --new-password-file {password_path}")
    cluster.run_command("acl grant mirror read --topic '*' --consumer-group '*'")
    standby = create_standby(cluster)
    standby.create_topic("taken")

    def write_config(password):
        path = cluster.directory / "source.properties"
        module = "org.apache.kafka.common.security.scram.ScramLoginModule"
        path.write_text(
            "\ufeffsecurity.protocol=SASL_SSL\r\nsasl.mechanism=SCRAM-SHA-512\r\n"
            f'sasl.jaas.config={module} required username="mirror" password="{password}";\r\n'
            f"ssl.truststore.type=PEM\r\nssl.truststore.location={cluster.tls_directory}/ca.crt"
        )
        return f"--source-config {path}"

    command_line = f"mirror --source {cluster.get_bootstrap()} --once"
    check_refusal(standby, "mirror promote", "no mirrored topic")
    check_refusal(standby, command_line, "security.protocol")
    check_refusal(standby, f"{command_line} {write_config('wrong')}", "Check --source-config")
    flags = write_config("a-long-password")
    check_refusal(standby, f"{command_line} {flags}", "topic 'taken' already exists")
    settings = {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-512"}
    settings |= {"sasl.username": "mirror", "sasl.password": "a-long-password"}
    settings |= {"ssl.ca.location": str(cluster.tls_directory / "ca.crt")}
    consumer = create_consumer(cluster, "settlement", settings)
    consumer.commit(offsets=[TopicPartition("auth", 0, 15)], asynchronous=False)
    check_equal(mirror_once(cluster, standby, f"{flags} --topic auth")["consumer_group_count"], 1)

    standby.run_command("partition resume --all")
    check_refusal(standby, "partition resume auth", "mirror promote")
    check_equal(wire.append_values(standby, 0, [b"early"], 2), {})
    cluster.kill_nodes([1])
    standby.run_command("mirror promote --topic auth")
    check_equal(get_committed_offset(standby, "settlement"), 10)
    [offset] = wire.append_values(standby, 0, [b"later"])
    check_promise(offset - 10 in PROMOTION_GAPS, "one gap after offset 10", offset)
    cluster.start_nodes([1])
    cluster.wait_until_healthy()
    check_refusal(standby, f"{command_line} {flags} --topic auth", "were promoted")
