"""A rebalance of a large consumer group finishes, and causes no election."""

import json
import time

from harness.drivers import Driver, build_go_program
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_slow, mark_timed
from harness.support import log_event, poll_until, start_thread, wait_until

MEMBER_COUNT = 4000
TERM_SERIES = 'flotilla_replica_term{group="1"}'


class GroupMembers:
    def __init__(self, cluster, program):
        self.state = {"stable_count": 0, "generation": 0}
        self.member_count = 0
        group_count = 40 if cluster.is_control else 1
        program_path = build_go_program(cluster, program)
        self._driver = Driver(program_path, cluster.get_bootstrap(), group_count)
        cluster.before_kill.callback(self._driver.kill)
        start_thread(self._read_states)

    def _read_states(self):
        for line in self._driver.stdout:
            self.state = json.loads(line)
            log_event(line.strip())

    def add_members(self, added_count, timeout_seconds):
        """Returns whether all members have an assignment."""
        self.member_count += added_count
        self._driver.write_line(added_count)
        return poll_until(lambda: self.state["stable_count"] == self.member_count, timeout_seconds)


def get_term(cluster):
    return max(node.read_metric(TERM_SERIES) for node in cluster.nodes.values())


def check_rebalances(cluster, program, partition_count):
    # The compilers of a production node. 1 GiB allows 6,990 connections and 16 MiB of groups.
    cluster.heap_mb, cluster.java_options = 1024, "-XX:ActiveProcessorCount=2"
    for node in map(cluster.get_node, (1, 2, 3)):
        node.flags["max-connections-per-address"] = 6990
    cluster.initialize(3, 1)
    cluster.create_topic("auth", partition_count)
    cluster.create_topic("other")
    producer = RecordingProducer(cluster, "other").start_load(100)
    members = GroupMembers(cluster, program)
    wait_until("one member is stable", lambda: members.add_members(1, 60), 0)
    time.sleep(10)
    term, start_time = get_term(cluster), time.monotonic()
    for added_count in MEMBER_COUNT - 4, 1, 1, 1:
        step_time = time.monotonic()
        is_stable = members.add_members(added_count, 90)
        log_event(
            f"STEP {added_count=} {is_stable=} seconds={time.monotonic() - step_time:.1f}"
            f" election_count={get_term(cluster) - term}"
            f" stall_seconds={producer.get_longest_stall(step_time)}"
        )
        check_promise(is_stable, "the rebalance finishes within 90 s", members.state)
    log_event(f"stall_seconds={producer.get_longest_stall(start_time)}")
    check_equal(f"election_count={get_term(cluster) - term:.0f}", "election_count=0")


@mark_slow
@mark_timed
def test_rebalance_of_large_group(cluster):
    """4,000 members, one per partition, and 3 of them join later. A control run has 40 groups."""
    check_rebalances(cluster, "group_members.go", 4000)


@mark_slow
@mark_timed
def test_rebalance_of_sarama_group(cluster):
    """The same with Sarama at its defaults, and 100 partitions to save the clients' memory."""
    check_rebalances(cluster, "sarama_group_members.go", 100)
