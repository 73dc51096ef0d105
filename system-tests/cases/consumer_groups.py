"""Consumers keep consuming, without needless rebalances, when their coordinator changes."""

import collections
import time

from harness import network, wire
from harness.drivers import start_java
from harness.librdkafka import GroupMember, RecordingProducer, create_consumer
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until


@mark_slow
def test_coordinator_moves_during_assignment(cluster):
    """The assignment callback of a librdkafka consumer returns after the coordinator has moved."""

    def move_coordinator(*_):
        with wire.KafkaConnection(cluster.nodes[1]) as connection:
            former_id = connection.find_coordinator("settlement")
            group = next(g for g in cluster.get_status()["groups"] if g["leader"] != former_id)
            partitions = wire.OFFSETS_PARTITIONS
            cluster.submit_operation(type="move", to_group=group["id"], partitions=partitions)
            wait_until(
                "the coordinator has changed",
                lambda: connection.find_coordinator("settlement") not in (None, former_id),
                30,
            )

    def has_received_all():
        messages.extend(message for message in consumer.consume(100, 0.2) if not message.error())
        return len(messages) >= 100

    cluster.initialize(6, 2)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").append_records(100)
    cluster.wait_for_distinct_leaders()
    consumer, messages = create_consumer(cluster, "settlement"), []
    pending_moves = [] if cluster.is_control else [move_coordinator]
    consumer.subscribe(["auth"], on_assign=lambda *_: pending_moves and pending_moves.pop()())
    poll_until(has_received_all, 90)
    check_equal(f"record_count={len(messages)}", "record_count=100")


@mark_slow
def test_leader_cut_off_from_peers(cluster):
    """The former leader keeps its clients' connections. A control run kills it."""

    def read_java_events():
        for line in java.stdout:
            java_events[line.split()[1]] += 1

    def get_counts():
        return java_events["record"], sum(member.record_count for member in members)

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 6)
    cluster.create_topic("output")
    java = start_java("GroupConsumer.java", cluster.get_bootstrap(), "java", "auth", 6)
    java_events = collections.Counter()
    start_thread(read_java_events)
    members = [GroupMember(cluster, "librdkafka") for _ in range(6)]
    producer = RecordingProducer(cluster, "output").append_records(1)
    wait_until("the Java consumers have assignments", lambda: java_events["assigned"] >= 6, 90)
    for member in members:
        member.wait_for_assignment()
    time.sleep(10)
    RecordingProducer(cluster, "auth", range(6)).append_records(60)
    wait_until("the first records are consumed", lambda: min(get_counts()) >= 60, 60)
    time.sleep(6)
    follower_ids = [node.node_id for node in cluster.list_followers()]
    leader_id, earlier_counts = cluster.get_leader().node_id, get_counts()
    if cluster.is_control:
        cluster.kill_nodes([leader_id])
    else:
        cluster.cut_links([leader_id])
    deadline = time.monotonic() + 120
    time.sleep(2)
    RecordingProducer(cluster, "auth", range(6), node_ids=follower_ids).append_records(60)
    acknowledged_count = producer.try_appends(1, deadline - time.monotonic())
    expected_counts = tuple(count + 60 for count in earlier_counts)
    poll_until(lambda: get_counts() == expected_counts, deadline - time.monotonic())
    check_equal((get_counts(), acknowledged_count), (expected_counts, 1))


@mark_slow
def test_minority_cut_off_from_peers(cluster):
    """The former leader and a spare reach only each other. A control run kills them."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    member = GroupMember(cluster, "settlement").wait_for_assignment()
    producer = RecordingProducer(cluster, "auth").append_records(1)
    wait_until("the first record is consumed", lambda: member.record_count == 1, 60)
    time.sleep(6)
    minority_ids = [cluster.get_leader().node_id, 4]
    if cluster.is_control:
        cluster.kill_nodes(minority_ids)
    else:
        cluster.cut_links(minority_ids)
    acknowledged_count = producer.try_appends(1, 60)
    poll_until(lambda: member.record_count >= 2, 60)
    check_equal((acknowledged_count, member.record_count), (1, 2))


@mark_slow
def test_tool_with_node_down(cluster):
    """A spare node without replicas is down while kafka-consumer-groups lists the groups."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    wire.create_consumer_group(cluster, "settlement", "auth")
    cluster.add_nodes([4])
    cluster.kill_nodes([] if cluster.is_control else [4])
    time.sleep(20)
    tool = "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand"
    for flags in (["--list"], ["--describe", "--all-groups"]):
        process = start_java(tool, "--bootstrap-server", cluster.get_bootstrap(), *flags)
        output = " ".join(process.read_remaining_lines(150))
        check_promise("settlement" in output, f"{flags} prints the group", output[:200])


@mark_slow
@mark_expected_failure
def test_silent_coordinator(cluster):
    """The coordinator of two static members is paused, or in a control run killed."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    members = [GroupMember(cluster, "settlement", {"group.instance.id": name}) for name in "ab"]
    for member in members:
        member.wait_for_assignment()
    time.sleep(10)
    for member in members:
        member.events.clear()
    if cluster.is_control:
        cluster.kill_nodes([cluster.get_leader().node_id])
    else:
        cluster.get_leader().pause_process()
    time.sleep(70)
    check_equal([member.events for member in members], [[], []])


def test_restart_of_static_leader(cluster):
    """A control run restarts a member that is not the leader of the consumer group."""

    def start_member(name):
        settings = {"group.instance.id": name, "heartbeat.interval.ms": 500}
        settings["partition.assignment.strategy"] = "cooperative-sticky"
        members[name] = GroupMember(cluster, "settlement", settings).wait_for_assignment()

    cluster.initialize(3, 1)
    cluster.create_topic("auth", 12)
    members, restarted_name = {}, "b" if cluster.is_control else "a"
    for name in "abc":
        start_member(name)
        time.sleep(5)
    members[restarted_name].stop_consumer()
    for member in members.values():
        member.events.clear()
    start_member(restarted_name)
    time.sleep(12)
    check_equal([name for name, member in members.items() if member.events], [restarted_name])


@mark_slow
@mark_expected_failure
def test_coordinator_without_history(cluster):
    """The source of a move dies before the offsets are copied, or after that in a control run."""

    def move_offsets(node_id):
        spec = {"partitions": wire.OFFSETS_PARTITIONS, "to_group": group_ids[node_id]}
        return cluster.submit_operation(type="move", **spec)

    def list_unavailable_groups():
        with wire.KafkaConnection(cluster.nodes[3], 30) as connection:
            return [name for name in names if not connection.commit_offsets(name, "auth", 1)]

    cluster.initialize(3, 3, replication_factor=1)
    cluster.create_topic("auth", 4000)
    group_ids = {group["voters"][0]: group["id"] for group in cluster.get_status()["groups"]}
    names = [f"group-{index}" for index in range(40)]
    for name in names:
        wire.create_consumer_group(cluster, name, "auth", 4000)
    cluster.wait_for_operation(move_offsets(2), 60)
    network.cap_link(2, 10_000 if cluster.is_control else 1)
    operation_id = move_offsets(3)
    cluster.wait_for_operation(operation_id, 60 if cluster.is_control else 8)
    owner_ids = {entry["group"] for entry in cluster.list_partitions("__consumer_offsets")}
    check_condition(owner_ids == {group_ids[3]}, f"The handoff is incomplete: {owner_ids=}")
    cluster.kill_nodes([2])
    poll_until(lambda: not list_unavailable_groups(), 30, 1)
    check_equal(list_unavailable_groups(), [])
