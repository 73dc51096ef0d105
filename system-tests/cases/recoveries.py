"""`group recover` must keep every record that has survived, and fence the lost members."""

import os
import time

from harness import network, wire
from harness.librdkafka import RecordingProducer, read_partitions
from harness.promise import check_equal, check_promise, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until


def check_uncommitted_creation(cluster, later_topic_count):
    """The catalog's survivor alone has the creation of a topic, which was never committed.

    The other two members create another topic with the same partition IDs, and are then lost.
    """
    cluster.initialize(6, 2)
    cluster.create_topic("existing", 2)
    RecordingProducer(cluster, "existing", range(2)).append_records(2)
    catalog = cluster.get_status()["catalog"]
    survivor = cluster.nodes[catalog["leader"]]
    lost_ids = [node_id for node_id in catalog["voters"] if node_id != survivor.node_id]
    network.set_rules(
        network.create_entry_drop_rules(survivor.node_id, lost_ids, survivor.ports["peer"])
    )
    if not cluster.is_control:
        start_thread(survivor.call_admin, "/v1/topics", {"names": ["draft"], "partition_count": 4})
    time.sleep(1)
    cluster.kill_nodes([survivor.node_id])
    time.sleep(5)
    # The kernel of the killed node would deliver the entry as soon as the rules are removed.
    network.run_command(*network.get_command_prefix(survivor.node_id), "ss", "--kill", "--tcp")
    network.set_rules([])

    cluster.run_command("topic create auth --partitions 4")
    intact = [entry["index"] for entry in cluster.list_partitions("auth") if entry["group"] == 2]
    producer = RecordingProducer(cluster, "auth", intact).append_records(1000)
    for index in range(later_topic_count):
        cluster.create_topic(f"later-{index}", 4)
    check_condition("draft" not in cluster.run_command("topic list"), "draft was committed")
    cluster.kill_nodes(lost_ids)
    cluster.start_nodes([survivor.node_id])
    time.sleep(5)
    cluster.recover_group("catalog")
    cluster.recover_group(1)
    cluster.run_command("partition resume --all")
    time.sleep(5)
    messages = read_partitions(cluster, "draft", range(4), 5)
    foreign_count = sum(not message.error() for message in messages)
    check_equal(
        {"violations": producer.find_violations(10), "records_in_draft": foreign_count},
        {"violations": [], "records_in_draft": 0},
    )


@mark_ci
def test_uncommitted_topic_in_shorter_log(cluster):
    check_uncommitted_creation(cluster, 10)


@mark_ci
def test_uncommitted_topic_in_longer_log(cluster):
    check_uncommitted_creation(cluster, 0)


@mark_ci
def test_records_after_hole(cluster):
    """The survivor's open segment is truncated to 1 MB of 30, and its WAL has later records."""
    partition, later = cluster.create_separate_partition(), {}
    for _ in range(300):
        wire.append_values(cluster, partition, wire.create_values("early", 10, 10_000))
    time.sleep(8)  # Lets the checkpoint end.
    for _ in range(50):
        later |= wire.append_values(cluster, partition, wire.create_values("late", 10))
    time.sleep(1)
    cluster.kill_nodes([4, 5, 6])
    if not cluster.is_control:
        os.truncate(cluster.nodes[6].list_segment_files()[0], 1_000_000)
    cluster.start_nodes([6])
    time.sleep(5)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    stored = wire.read_values(cluster, partition, 5, min(later))
    check_equal(f"lost_count={wire.count_lost_values(later, stored)}", "lost_count=0")


@mark_ci
def test_copy_on_down_voter(cluster):
    """Only node 3 has copied a move's history, and it is down while the source is recovered."""
    partition = cluster.create_separate_partition()
    cluster.run_command("config set max_transfer_rate 1M")
    cluster.stop_nodes([6, 1])
    for _ in range(100):
        wire.append_values(cluster, partition, wire.create_values("history", 10, 10_000))
    cluster.run_command(f"move auth:{partition} --to-group 1")
    check_condition(wire.append_values(cluster, partition, [b"moved"], 30, [2, 3]), "No activation")
    cluster.kill_nodes([2])
    holder = cluster.nodes[3]
    wait_until(
        "node 3 has the history", lambda: holder.count_stored_values(b"history-") >= 1000, 60
    )
    cluster.kill_nodes([4, 5])
    cluster.stop_nodes([3])
    cluster.start_nodes([1, 2, 3, 6] if cluster.is_control else [1, 2, 6])
    time.sleep(8)
    cluster.recover_group(2)
    if not cluster.is_control:
        cluster.start_nodes([3])
    cluster.run_command("config set max_transfer_rate default")
    time.sleep(8)
    cluster.try_command("partition resume --all")
    output = cluster.try_command(f"read auth:{partition}", timeout_seconds=60).stdout
    check_equal(f"record_count={output.count('history-')}", "record_count=1000")


@mark_slow
def test_paused_survivor(cluster):
    """The only survivor is paused until the recovery has begun or has been refused."""
    partition = cluster.create_separate_partition()
    acknowledged = wire.append_values(cluster, partition, wire.create_values("payment", 500, 1000))
    check_condition(acknowledged, "The append was not acknowledged")
    time.sleep(2)
    cluster.kill_nodes([5, 6])
    time.sleep(10)
    plan = cluster.run_command("group recover 2 --dry-run", node_ids=[1])
    check_condition("continues on node 4" in plan, plan)
    if not cluster.is_control:
        cluster.nodes[4].pause_process()
    command = cluster.start_command("group recover 2 --accept-data-loss", [1])
    poll_until(
        lambda: command.poll() is not None or cluster.call_admin("/v1/recovery").get("running"), 20
    )
    cluster.nodes[4].resume_process()
    output, _ = command.communicate(timeout=120)
    if command.returncode:
        time.sleep(5)
        cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    is_empty_restart = "EMPTY" in output
    check_promise(lost_count == 0, "lost_count=0", f"{lost_count=} {is_empty_restart=}")


@mark_slow
def test_dry_run_before_catalog_election(cluster):
    """The dry run's survivor stops. Except in a control run, the catalog's leader restarts."""
    partition = cluster.create_separate_partition()
    acknowledged = wire.append_values(cluster, partition, wire.create_values("payment", 500, 1000))
    check_condition(acknowledged, "The append was not acknowledged")
    time.sleep(2)
    cluster.kill_nodes([5, 6])
    time.sleep(5)
    plan = cluster.run_command("group recover 2 --dry-run")
    check_condition("continues on node 4" in plan, plan)
    cluster.stop_nodes([4])
    if not cluster.is_control:
        leader_ids = [cluster.get_status()["catalog"]["leader"]]
        cluster.stop_nodes(leader_ids)
        cluster.start_nodes(leader_ids)
    time.sleep(3)
    result = cluster.try_command("group recover 2 --accept-data-loss")
    cluster.start_nodes([4])
    time.sleep(5)
    if result.returncode:
        cluster.recover_group(2)
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal(f"{lost_count=}", "lost_count=0")


def check_cut_off_majority(cluster, try_recovery, cut_links=None):
    """The lost majority still runs and is reachable by clients. A control run kills it.

    try_recovery returns whether the group was recovered.
    """
    partition = cluster.create_separate_partition()
    survivor, follower = cluster.list_followers(2)
    lost_ids = [cluster.get_leader(2).node_id, follower.node_id]
    settings = {"message.timeout.ms": 8000}
    old_producer = RecordingProducer(cluster, "auth", [partition], settings=settings)
    old_producer.append_records(10)
    time.sleep(1)
    if cluster.is_control:
        cluster.kill_nodes(lost_ids)
    else:
        (cut_links or cluster.cut_links)(lost_ids)
    time.sleep(10)
    is_recovered = try_recovery()
    check_condition(is_recovered or not cluster.is_control, "the recovery was refused")
    cluster.run_command("partition resume --all", node_ids=[1])
    new_producer = RecordingProducer(cluster, "auth", [partition], settings=settings, node_ids=[1])
    values = wire.create_values("new-owner", 20)
    owner_ids = [survivor.node_id] if is_recovered else lost_ids
    acknowledged = wire.append_values(cluster, partition, values, node_ids=owner_ids)
    new_producer.try_appends(20, 12)
    old_producer.try_appends(100, 12)
    network.set_rules([])
    cluster.start_nodes(lost_ids if cluster.is_control else [])
    time.sleep(15)
    offsets = {offset for _, offset in old_producer.positions.values()}
    check_condition(offsets.isdisjoint(acknowledged), "An offset was acknowledged twice")
    violations = old_producer.find_violations(15, True) + new_producer.find_violations(15, True)
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal((violations, lost_count), ([], 0))


@mark_ci
def test_cut_off_majority(cluster):
    """The command reaches the admin ports of the lost majority."""

    def try_recovery():
        result = cluster.try_command("group recover 2 --accept-data-loss", node_ids=[1])
        check_condition(not result.returncode or "are not lost" in result.stderr, result.stderr)
        return not result.returncode

    check_cut_off_majority(cluster, try_recovery)


@mark_slow
def test_majority_behind_blocked_admin_ports(cluster):
    """The command reaches only the Kafka ports of the lost majority."""

    def try_recovery():
        down_ids = [item for item, state in cluster.get_node_states().items() if state == "down"]
        for node in map(cluster.get_node, down_ids):
            rule = f"tcp dport {node.ports['admin']} reject with tcp reset"
            prefix = network.get_command_prefix(node.node_id)
            chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
            table = f"table ip admin {{ {chain}; }}"
            network.run_command(*prefix, "nft", "-f", "-", input_text=table)
        result = cluster.try_command("group recover 2 --accept-data-loss", node_ids=[1])
        for node_id in down_ids:
            prefix = network.get_command_prefix(node_id)
            network.run_command(*prefix, "nft", "delete", "table", "ip", "admin")
        check_condition(not result.returncode or "are not lost" in result.stderr, result.stderr)
        return not result.returncode

    check_cut_off_majority(cluster, try_recovery)


def check_api_beside_cut_off_majority(cluster, field_names):
    """Only the peer ports are blocked. The request repeats field_names from its dry run."""

    def block_peer_ports(lost_ids):
        other_ids = sorted(set(cluster.nodes) - set(lost_ids))
        port = cluster.nodes[1].ports["peer"]
        network.set_rules(
            [
                network.create_drop_rule(sender_ids, receiver_ids, f"tcp {field} {port}")
                for sender_ids, receiver_ids in ((lost_ids, other_ids), (other_ids, lost_ids))
                for field in ("sport", "dport")
            ]
        )

    def try_recovery():
        body = {"group": 2, "accept_data_loss": True}
        plan = cluster.require_admin("/v1/recovery", body | {"dry_run": True}, 1)
        body |= {name: plan[name] for name in field_names}
        result = cluster.call_admin("/v1/recovery", body, [1])
        if "plan_id" not in result:
            check_condition("are not lost" in str(result), result)
            return False
        wait_until(
            "the recovery ends",
            lambda: not cluster.require_admin("/v1/recovery", node_id=1)["running"],
            30,
        )
        return True

    check_cut_off_majority(cluster, try_recovery, block_peer_ports)


@mark_ci
def test_api_beside_cut_off_majority(cluster):
    check_api_beside_cut_off_majority(cluster, ["lost_nodes"])


@mark_slow
def test_confirmed_plan_beside_cut_off_majority(cluster):
    check_api_beside_cut_off_majority(cluster, ["generation", "plan_id"])


@mark_ci
@mark_expected_failure
def test_unreachable_majority(cluster):
    """Only clients reach the majority, which the operator wrongly names as lost."""

    def try_recovery():
        body = {"group": 2, "accept_data_loss": True}
        plan = cluster.require_admin("/v1/recovery", body | {"dry_run": True}, 1)
        cluster.require_admin("/v1/recovery", body | {"lost_nodes": plan["lost_nodes"]}, 1)
        wait_until(
            "the recovery ends",
            lambda: not cluster.require_admin("/v1/recovery", node_id=1)["running"],
            30,
        )
        return True

    check_cut_off_majority(cluster, try_recovery)


def check_uncommitted_append(cluster, restarts_catalog):
    """The survivor alone has an append. The other voters commit another one, and are then lost."""
    partition = cluster.create_separate_partition()
    check_condition(wire.append_values(cluster, partition, [b"first"]), "No first append")
    survivor = cluster.get_leader(2)
    lost_ids = [node.node_id for node in cluster.list_followers(2)]
    network.set_rules(
        network.create_entry_drop_rules(survivor.node_id, lost_ids, survivor.ports["peer"])
    )
    if not cluster.is_control:
        values = wire.create_values("uncommitted", 1, 1000)
        start_thread(wire.append_values, cluster, partition, values, 0.5, [survivor.node_id])
    time.sleep(1)
    cluster.kill_nodes([survivor.node_id])
    time.sleep(5)
    network.run_command(*network.get_command_prefix(survivor.node_id), "ss", "--kill", "--tcp")
    network.set_rules([])
    acknowledged = wire.append_values(cluster, partition, [b"committed"], node_ids=lost_ids)
    check_condition(list(acknowledged) == [1], f"{acknowledged=}")
    cluster.kill_nodes(lost_ids)
    restarted_ids = [1, 2, 3] if restarts_catalog else []
    cluster.kill_nodes(restarted_ids)
    cluster.start_nodes([survivor.node_id, *restarted_ids])
    time.sleep(5)
    cluster.recover_group(2)
    stored = wire.read_values(cluster, partition)
    check_condition(0 in stored, "The first append is not readable")
    check_equal(stored.get(1, b"committed")[:20], b"committed")


@mark_ci
def test_uncommitted_append_at_lost_offset(cluster):
    check_uncommitted_append(cluster, restarts_catalog=False)


@mark_ci
def test_uncommitted_append_after_catalog_restart(cluster):
    """No running process has heard the leader that replaced the append."""
    check_uncommitted_append(cluster, restarts_catalog=True)
