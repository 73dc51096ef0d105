"""A group whose members outlive the recreation of their topic skips none of its records."""

import time

import kafka
from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient

from cases.copy_sequences import read_from_position
from harness import releases, wire
from harness.drivers import Driver, start_java, start_python
from harness.librdkafka import create_consumer
from harness.promise import check_equal, mark_ci, mark_expected_failure
from harness.support import log_event, poll_until, start_thread, wait_until


def collect_values(driver, values):
    start_thread(lambda: [values.add(line.strip()) for line in driver.stdout])
    return driver


def count_values(values, prefix):
    return sum(value.startswith(prefix) for value in list(values))


def append_records(cluster, prefix, count, partition_count):
    for index in range(partition_count):
        wire.append_values(cluster, index, wire.create_values(f"{prefix}{index}", count))


def recreate_topic(cluster, partition_count):
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth", partition_count)
    append_records(cluster, "new", 150, partition_count)


def list_committed_offsets(cluster, group, partition_count):
    partitions = [TopicPartition("auth", index) for index in range(partition_count)]
    return [entry.offset for entry in create_consumer(cluster, group).committed(partitions, 30)]


def test_cooperative_members(cluster):
    """Four kcat members with cooperative-sticky read four partitions. The control uses range."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4)
    strategy, values = "range" if cluster.is_control else "cooperative-sticky", set()
    for _ in range(4):
        settings = f"-X auto.offset.reset=earliest -X partition.assignment.strategy={strategy}"
        command = f"kcat -u -b {cluster.get_bootstrap()} {settings} -G settlement auth"
        collect_values(Driver(*command.split()), values)
        time.sleep(1.2)
    time.sleep(10)
    append_records(cluster, "old", 100, 4)
    wait_until("the old records are consumed", lambda: count_values(values, "old") == 400, 60)
    time.sleep(6)
    recreate_topic(cluster, 4)
    poll_until(lambda: count_values(values, "new") == 600, 45)
    log_event(f"committed={list_committed_offsets(cluster, 'settlement', 4)}")
    check_equal([count_values(values, f"new{index}") for index in range(4)], [150] * 4)


def test_resumed_position_without_epoch(cluster):
    """Java members resume at offset 100, which was committed without a leader epoch, and pause
    during the recreation. In the control they read the 100 records themselves."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    append_records(cluster, "old", 100, 1)
    reset, values = "auto.offset.reset=earliest", {"automatic": set(), "manual": set()}
    for name in [] if cluster.is_control else values:
        position = TopicPartition("auth", 0, 100)
        create_consumer(cluster, name).commit(offsets=[position], asynchronous=False)
    drivers = [
        collect_values(
            start_java(
                "PausableConsumer.java",
                cluster.get_bootstrap(),
                name,
                reset,
                f"enable.auto.commit={str(name == 'automatic').lower()}",
            ),
            values[name],
        )
        for name in values
    ]
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap(), "log_level": 0})
    for name in values:
        describe_group = admin.describe_consumer_groups
        wait_until("it has joined", lambda: describe_group([name])[name].result().members, 90)
    time.sleep(8)
    for driver in drivers:
        driver.write_line()
    time.sleep(1)
    recreate_topic(cluster, 1)
    for driver in drivers:
        driver.write_line()
    poll_until(lambda: all(count_values(v, "new") == 150 for v in values.values()), 25)
    log_event({name: list_committed_offsets(cluster, name, 1) for name in values})
    check_equal({n: count_values(v, "new") for n, v in values.items()}, dict.fromkeys(values, 150))


def create_consumer_without_epochs(cluster, partition_count):
    consumer = kafka.KafkaConsumer(
        bootstrap_servers=cluster.get_bootstrap(), auto_offset_reset="earliest"
    )
    consumer.assign([kafka.TopicPartition("auth", index) for index in range(partition_count)])
    return consumer


def test_consumers_without_epochs(cluster):
    """kafka-python consumers without a group wait at offset 100 while their topic is recreated."""

    def consume_values(values):
        for message in create_consumer_without_epochs(cluster, 3):
            values.add(message.value.decode())

    def list_counts(prefix):
        return [count_values(values, prefix) for values in value_sets]

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 3)
    append_records(cluster, "old", 100, 3)
    value_sets = [set() for _ in range(8)]
    for values in value_sets:
        start_thread(lambda values=values: consume_values(values))
        time.sleep(0.13)
    wait_until("the old records are consumed", lambda: list_counts("old") == [300] * 8, 60)
    recreate_topic(cluster, 3)
    poll_until(lambda: list_counts("new") == [450] * 8, 20)
    check_equal(list_counts("new"), [450] * 8)


def check_busy_consumer(cluster, restarts_node):
    """A kafka-python consumer without a group processes 100 records during the recreation."""

    def poll_values(prefix, count):
        for messages in consumer.poll(200).values():
            values.update(message.value.decode() for message in messages)
        return count_values(values, prefix) == count

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_records(cluster, "old", 100, 1)
    consumer, values = create_consumer_without_epochs(cluster, 1), set()
    wait_until("the old records are consumed", lambda: poll_values("old", 100), 60)
    time.sleep(1)
    recreate_topic(cluster, 1)
    if restarts_node:
        cluster.kill_nodes([1])
        cluster.add_nodes([1])
    poll_until(lambda: poll_values("new", 150), 15)
    check_equal(count_values(values, "new"), 150)


def test_busy_consumer_without_epochs(cluster):
    check_busy_consumer(cluster, restarts_node=False)


def test_reconnected_consumer_without_epochs(cluster):
    check_busy_consumer(cluster, restarts_node=not cluster.is_control)


def test_copied_offset_with_foreign_epoch(cluster):
    """An admin client copies a group's offset from another cluster, with that cluster's leader
    epoch 0, which the deleted topic had too. In the control, the offset has no epoch."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    recreate_topic(cluster, 1)
    position = TopicPartition("auth", 0, 100, leader_epoch=-1 if cluster.is_control else 0)
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap(), "log_level": 0})
    change = ConsumerGroupTopicPartitions("settlement", [position])
    log_event(f"error={admin.alter_consumer_group_offsets([change])['settlement'].exception()}")
    check_equal(list_committed_offsets(cluster, "settlement", 1), [100])


def create_filled_topic(cluster):
    cluster.create_topic("auth", 2)
    for index in (0, 1):
        cluster.run_command(f"append auth:{index}", input_text="value\n" * 1000)


def test_return_to_partition_of_recreated_topic(cluster):
    """The consumer has given up partition 1 with a backlog, or in a control has never read it.
    After the recreation it takes that partition over at a stored offset of the new topic."""
    cluster.initialize(3, 1)
    create_filled_topic(cluster)
    arguments = cluster.get_bootstrap(), "0" if cluster.is_control else "1,0"
    consumer = start_python("returning_consumer.py", *arguments, interpreter="/usr/bin/python3")
    consumer.read_line()
    cluster.run_command("topic delete auth --yes")
    create_filled_topic(cluster)
    end_offset = cluster.list_partitions("auth")[1]["end_offset"]
    consumer.write_line(str(end_offset - 500))
    check_equal(consumer.read_line(), f"record_count=500 position={end_offset}")


@mark_ci
def test_commands_across_first_gap(cluster):
    """`read`, `consumer lag`, a backup and its restore, on a topic that begins with a gap."""

    def read_lines():
        return [cluster.run_command(f"read auth:{index}").splitlines() for index in range(2)]

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_records(cluster, "old", 100, 1)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth", 2)
    check_equal(read_lines(), [[], []])
    check_equal(list(wire.append_values(cluster, 0, [b"new"])), [100])
    check_equal(read_lines(), [["new"], []])
    wire.create_consumer_group(cluster, "settlement", "auth", 2)
    lags = cluster.require_admin("/v1/consumers/settlement")["lags"]
    check_equal([entry["lag"] for entry in lags], [1, 0])
    target = cluster.directory / "target"
    cluster.run_command(f"backup {target}")
    cluster.run_command("topic delete auth --yes")
    cluster.run_command(f"restore {target} --topic auth")
    check_equal((read_lines(), wire.read_values(cluster, 0)), ([["new"], []], {100: b"new"}))


@mark_expected_failure
def test_creation_after_upgrade_of_topic_deleted_before(cluster):
    """A control run deletes the topic after `upgrade finish`."""
    releases.select_previous_release(cluster, [1], format_version=4)
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    position = max(wire.append_values(cluster, 0, wire.create_values("old", 5))) + 1
    releases.restart_with_current_release(cluster, [1])
    cluster.wait_until_healthy()
    command_lines = ["topic delete auth --yes", "upgrade finish --yes"]
    for command_line in reversed(command_lines) if cluster.is_control else command_lines:
        cluster.run_command(command_line)
    cluster.create_topic("auth")
    new_values = wire.append_values(cluster, 0, wire.create_values("new", 8))
    check_equal(read_from_position(cluster, position, 8), list(new_values.values()))
