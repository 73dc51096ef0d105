"""Java consumer groups that record their events."""

import collections
import time

from harness.drivers import start_java
from harness.support import log_event, start_thread, wait_until

FREQUENT_KINDS = ("record", "committed", "fetched")


class JavaGroups:
    """RecordingGroups.java describes the group IDs."""

    def __init__(self, cluster, topic, member_count, group_ids, settings=()):
        self.group_ids, self._member_count = group_ids, member_count
        self.event_counts = collections.Counter()
        self.values = {group_id: set() for group_id in group_ids}
        self.partition_counts = {group_id: {} for group_id in group_ids}
        self.failures = []
        arguments = cluster.get_bootstrap(), topic, member_count, ",".join(group_ids), *settings
        self.driver = start_java("RecordingGroups.java", *arguments)
        cluster.before_kill.callback(self.driver.kill)
        start_thread(self._read_events)

    def _read_events(self):
        for line in self.driver.stdout:
            kind, group_id, *details = line.split()
            self.event_counts[kind, group_id] += 1
            if kind == "record":
                self.values[group_id].add(details[2])
            elif kind == "assigned":
                self.partition_counts[group_id][details[0]] = int(details[1])
            elif kind in ("violation", "fatal"):
                self.failures.append(line.strip())
            if kind not in FREQUENT_KINDS:
                log_event(line.strip())

    def count_events(self, kind):
        return {group_id: self.event_counts[kind, group_id] for group_id in self.group_ids}

    def wait_for_assignments(self, partition_count):
        def is_assigned():
            return all(
                len(counts) == self._member_count
                and all(counts.values())
                and sum(counts.values()) == partition_count
                for counts in self.partition_counts.values()
            )

        wait_until("every member has partitions", is_assigned, 90)
        time.sleep(4)
