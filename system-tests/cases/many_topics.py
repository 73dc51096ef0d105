"""Topic counts within docs/limits.md stop no node and no group."""

import json
import secrets
import time

from harness.librdkafka import RecordingProducer
from harness.promise import (
    check_equal,
    check_no_exit,
    check_promise,
    mark_slow,
    mark_timed,
)
from harness.support import log_event, poll_until

NAMES_PER_REQUEST = 5000
MAX_NAME_CHARACTERS = 249
OBSERVATION_SECONDS = 40
RETENTION_MS = 120 * 86_400_000


def create_topics(cluster, names, **fields):
    """Gives each topic one partition. Returns the first response that is no success, or None."""
    for index in range(0, len(names), NAMES_PER_REQUEST):
        body = {"names": names[index : index + NAMES_PER_REQUEST], "partition_count": 1} | fields
        body["request_id"] = f"creation-{index}"
        http_status, document = cluster.nodes[1].call_admin("/v1/topics", body, 90)
        if http_status != 200:
            log_event(f"created_count={index} http_status={http_status} {str(document)[-300:]}")
            return document
    return None


def count_elections(cluster):
    return sum(len(node.find_log_lines("Replica: Leading")) for node in cluster.nodes.values())


def check_idle_cluster(cluster, group_count, partition_count, **fields):
    """Each partition has its own topic. In a control run, all belong to one."""
    cluster.heap_mb, cluster.java_options = 2048, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, group_count)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth").start_load(100)
    if cluster.is_control:
        body = {"names": ["merchants"], "partition_count": partition_count} | fields
        cluster.require_admin("/v1/topics", body)
    else:
        names = [f"merchant-{index}" for index in range(partition_count)]
        check_equal(create_topics(cluster, names, **fields), None)
    time.sleep(20)
    earlier_count, start_time = count_elections(cluster), time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    election_count = count_elections(cluster) - earlier_count
    stall_seconds = producer.get_longest_stall(start_time)
    log_event(f"{election_count=} {stall_seconds=}")
    check_no_exit(cluster)
    check_promise(
        election_count < group_count and stall_seconds <= 2,
        f"election_count<{group_count} stall_seconds<=2",
        f"election_count={election_count} stall_seconds={stall_seconds}",
    )
    check_equal(producer.stop_load().find_violations(), [])


@mark_slow
@mark_timed
def test_many_topics_in_many_groups(cluster):
    """The planner counts 450 MiB of each heap of 2 GiB for these groups and partitions."""
    check_idle_cluster(cluster, 200, 60_000)


@mark_slow
@mark_timed
def test_many_topics_with_retention(cluster):
    """The same with an age limit of 120 days."""
    check_idle_cluster(cluster, 200, 60_000, retention_ms=RETENTION_MS)


@mark_slow
def test_list_of_long_names(cluster):
    """270,000 names have 249 characters each, or 20 in a control run."""
    cluster.heap_mb, cluster.java_options = 2048, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 1)
    length = 20 if cluster.is_control else MAX_NAME_CHARACTERS
    names = [f"merchant-{index}-".ljust(length, "x") for index in range(270_000)]
    check_equal(create_topics(cluster, names), None)
    cluster.wait_until_healthy()
    leader_id = cluster.get_status()["catalog"]["leader"]
    other_ids = [node_id for node_id in cluster.nodes if node_id != leader_id]
    result = cluster.try_command("topic list", node_ids=other_ids)
    time.sleep(2)
    check_no_exit(cluster)
    check_equal(result.stdout.count("merchant-"), len(names))


@mark_slow
def test_new_node_beside_long_names(cluster):
    """320,000 names have 249 random characters each, or 20 in a control run."""
    cluster.heap_mb, cluster.java_options = 2432, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 1)
    length = 20 if cluster.is_control else MAX_NAME_CHARACTERS
    names = [secrets.token_urlsafe(length)[:length] for _ in range(320_000)]
    check_equal(create_topics(cluster, names), None)
    cluster.wait_until_healthy()
    cluster.start_nodes([4])

    def is_ready():
        return cluster.nodes[4].call_admin("/health/ready")[0] == 200

    poll_until(lambda: len(cluster.list_exited_ids()) == 3 or is_ready(), 30)
    time.sleep(5)
    check_no_exit(cluster)
    check_equal(f"is_ready={is_ready()}", "is_ready=True")


@mark_slow
def test_long_names_beyond_small_heap(cluster):
    """Names are created up to the refusal. Then they are listed, a node joins, and all restart."""
    cluster.heap_mb = 256
    cluster.initialize(3, 1)
    names = [secrets.token_urlsafe(200)[:MAX_NAME_CHARACTERS] for _ in range(130_000)]
    refusal = create_topics(cluster, names)
    check_no_exit(cluster)
    check_promise("topic names or settings" in str(refusal), "a refusal for the names", refusal)
    cluster.start_nodes([4])
    cluster.wait_until_healthy()
    for node_id in cluster.nodes:
        listing = cluster.run_command("topic list --json", node_ids=[node_id])
        check_equal(len(json.loads(listing)["topics"]), 30_000)
    cluster.kill_nodes(list(cluster.nodes))
    cluster.start_nodes(list(cluster.nodes))
    cluster.wait_until_healthy()
    check_no_exit(cluster)


@mark_slow
@mark_timed
def test_elections_in_large_creation(cluster):
    """150,000 long names are created, or 100 in a control run."""
    cluster.heap_mb, cluster.java_options = 2048, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 1)
    earlier_count = count_elections(cluster)
    name_count = 100 if cluster.is_control else 150_000
    names = [secrets.token_urlsafe(200)[:MAX_NAME_CHARACTERS] for _ in range(name_count)]
    check_equal(create_topics(cluster, names), None)
    check_equal(f"election_count={count_elections(cluster) - earlier_count}", "election_count=0")
