"""Submits random operations, one after the other."""

import collections
import time

from harness.admin import RequestRefused
from harness.support import check_condition, log_event
from harness.workload import TOPIC

MIN_GROUP_COUNT = 2
MAX_GROUP_COUNT = 7
OPERATION_TIMEOUT_SECONDS = 600


class OperationDriver:
    """Requires every accepted operation to succeed, unless the driver has cancelled it.

    find_replacement takes a status and returns the IDs of a node and its successor, or None.
    """

    def __init__(self, admin, random, partition_count, find_replacement):
        self.counts = collections.Counter()
        self._admin = admin
        self._random = random
        self._partition_count = partition_count
        self._find_replacement = find_replacement

    def run_next_operation(self):
        name, spec = self._choose_operation(self._admin.get_status())
        try:
            operation_id = self._admin.submit_operation(spec)
        except RequestRefused as refusal:
            log_event(f"operation refused: {name}: {refusal}")
            self.counts["refused"] += 1
            time.sleep(0.5)
            return
        log_event(f"operation {operation_id} submitted: {name}")
        cancelled = name != "replace" and self._interrupt_operation(operation_id)
        operation = self._admin.wait_for_operation(operation_id, OPERATION_TIMEOUT_SECONDS)
        log_event(f"operation {operation_id} {operation['state']}: {operation}")
        expected_states = ("succeeded", "cancelled") if cancelled else ("succeeded",)
        check_condition(
            operation["state"] in expected_states, f"Expected one of {expected_states}: {operation}"
        )
        self.counts[name if operation["state"] == "succeeded" else "cancelled"] += 1

    def _choose_operation(self, status):
        if replacement := self._find_replacement(status):
            node_id, successor_id = replacement
            return "replace", {"type": "replace_node", "node": node_id, "with_node": successor_id}
        group_ids = [group["id"] for group in status["groups"]]
        name = self._random.choices(("resize", "move", "rebalance"), weights=(5, 3, 2))[0]
        if name == "rebalance":
            return name, {"type": "rebalance"}
        if name == "move":
            # The busiest partitions are always included, so that they move in chains and back.
            indexes = {0, 1, *self._random.choices(range(self._partition_count), k=40)}
            partitions = [f"{TOPIC}:{index}" for index in sorted(indexes)]
            to_group = self._random.choice(group_ids)
            return name, {"type": "move", "partitions": partitions, "to_group": to_group}
        group_count = self._random.choice(
            [n for n in range(MIN_GROUP_COUNT, MAX_GROUP_COUNT + 1) if n != len(group_ids)]
        )
        name = "grow" if group_count > len(group_ids) else "shrink"
        return name, {"type": "resize", "groups": group_count, "retire_nodes": []}

    def _interrupt_operation(self, operation_id):
        """Sometimes pauses or cancels the operation. Returns whether it tried to cancel."""
        actions = self._random.choices(((), ("pause", "resume"), ("cancel",)), weights=(8, 1, 1))[0]
        for action in actions:
            time.sleep(self._random.uniform(0, 0.5))
            try:
                self._admin.execute_request("POST", f"/v1/operations/{operation_id}/{action}")
            except RequestRefused as refusal:
                log_event(f"operation {operation_id}: {action} refused: {refusal}")
        return "cancel" in actions
