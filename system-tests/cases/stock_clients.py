"""Stock clients work with their defaults and with the documented settings."""

import time

from confluent_kafka import KafkaException

from harness.drivers import Driver, build_go_program, start_java, start_python
from harness.librdkafka import RecordingProducer, create_producer
from harness.promise import check_equal, check_promise, mark_slow


@mark_slow
def test_large_record_in_kafka_python(cluster):
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    arguments = cluster.get_bootstrap(), 50_000 if cluster.is_control else 200_000
    consumer = start_python("polling_consumer.py", *arguments, interpreter="/usr/bin/python3")
    check_equal(f"stalled_partitions={consumer.read_line()}", "stalled_partitions=[]")


def test_backlog_with_fetch_min_bytes(cluster):
    """The Java consumer reads 100 MB within 20 s, so no Fetch waits although records are there."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.run_command("append auth", input_text=("x" * 1000 + "\n") * 100_000)
    settings = [] if cluster.is_control else ["fetch.min.bytes=1048576"]
    consumer = start_java("BacklogConsumer.java", cluster.get_bootstrap(), "auth", 20, *settings)
    check_equal(f"record_count={consumer.read_line().split()[0]}", "record_count=100000")


def test_producers_after_recreation(cluster):
    """librdkafka and `flotilla append` have appended to the deleted topic, and keep running."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth other")
    producer, command = RecordingProducer(cluster, "auth"), cluster.start_command("append auth")
    if not cluster.is_control:
        producer.append_records(1)
        print("before", file=command.stdin, flush=True)
        command.stdout.readline()
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    time.sleep(2)
    try:
        result = producer.try_appends(1, 30)
    except (KafkaException, SystemError) as error:
        result = repr(error.__cause__ or error)
    command.communicate("after\n", 60)
    check_equal(
        {"acknowledged": result, "exit_status": command.returncode},
        {"acknowledged": 1, "exit_status": 0},
    )


def test_producer_during_recreation(cluster):
    """librdkafka appends while the topic is absent. That record may fail, but no later one."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth").append_records(1)
    cluster.run_command("topic delete auth --yes")
    if not cluster.is_control:
        producer.try_appends(1, 0.5)
    cluster.create_topic("auth")
    time.sleep(12)
    try:
        producer.try_appends(0, 30)
        result = producer.try_appends(1, 30)
    except (KafkaException, SystemError) as error:
        result = repr(error.__cause__ or error)
    check_equal(f"acknowledged={result}", "acknowledged=1")


def move_partition(cluster, group_id):
    if cluster.list_partitions("auth")[0]["group"] != group_id:
        cluster.run_command(f"move auth:0 --to-group {group_id} --wait")
    time.sleep(1)


def append_record(producer):
    results = []
    producer.produce("auth", "value", on_delivery=lambda error, _: results.append(error))
    producer.flush(30)
    return f"errors={results}"


def create_producer_of_first_group(cluster):
    """Returns a producer that has appended to auth:0 in group 1."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth")
    cluster.wait_for_distinct_leaders()
    move_partition(cluster, 1)
    producer = create_producer(cluster)
    append_record(producer)
    return producer


def check_producer_continues(producer):
    """The first record may fail, but not the second."""
    try:
        append_record(producer)
        result = append_record(producer)
    except (KafkaException, SystemError) as error:
        result = repr(error.__cause__ or error)
    check_equal(result, "errors=[None]")


def check_recreation_at_former_leader(cluster, appends_after_move):
    """The partition moves to group 2, and is created again in group 1. A control has no move."""
    producer = create_producer_of_first_group(cluster)
    move_partition(cluster, 1 if cluster.is_control else 2)
    # As after the periodic refresh, the former leader does not have to refuse a batch.
    producer.list_topics("auth", 30)
    if appends_after_move:
        append_record(producer)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    move_partition(cluster, 1)
    check_producer_continues(producer)


def test_recreation_at_former_leader(cluster):
    check_recreation_at_former_leader(cluster, appends_after_move=True)


def test_recreation_at_former_leader_of_idle_partition(cluster):
    check_recreation_at_former_leader(cluster, appends_after_move=False)


@mark_slow
def test_return_of_recreated_topic_to_former_leader(cluster):
    """The producer learns of the new topic in group 2, which then moves to group 1. In a control,
    it is in group 1 from the start."""
    producer = create_producer_of_first_group(cluster)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    move_partition(cluster, 1 if cluster.is_control else 2)
    producer.list_topics("auth", 30)
    move_partition(cluster, 1)
    time.sleep(25)  # Until then, the leader of group 2 forwards the batch and refuses nothing.
    check_producer_continues(producer)


def test_second_recreation_at_former_leader(cluster):
    """The producer learns of a topic in group 2, which is recreated too. A control does not."""
    producer = create_producer_of_first_group(cluster)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    move_partition(cluster, 2)
    if not cluster.is_control:
        producer.list_topics("auth", 30)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    move_partition(cluster, 1)
    check_producer_continues(producer)


def test_documented_sarama_settings(cluster):
    """Sarama with the Version that docs/clients.md lists."""
    program = build_go_program(cluster, "sarama_listed_settings.go")
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    result = Driver(program, cluster.get_bootstrap(), "auth", "2.1.0").read_line()
    check_promise(result.endswith("error=<nil>"), "error=<nil>", result)
