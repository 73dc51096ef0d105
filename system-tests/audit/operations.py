"""Submits operations and checks what the admin API reports about them."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import AdminRefusal, wait_until
from history import PARTITION_COUNT, TOPIC

TERMINAL_STATES = {"succeeded", "failed", "cancelled"}
MIN_GROUP_COUNT, MAX_GROUP_COUNT = 2, 5
# These move all the time. The others move only in a resize, so their owner is known in an outage.
MOVING_PARTITIONS = range(0, PARTITION_COUNT, 2)


def list_groups(status):
    """Returns the catalog, with ID 0, and the data groups."""
    return [{"id": 0, **status["catalog"]}, *status["groups"]]


class Operator:
    """Each submit_* method returns a function that waits for the result and checks it."""

    def __init__(self, cluster, recorder, generator):
        self._cluster = cluster
        self._recorder = recorder
        self._generator = generator
        self.replaced_node_id = None

    def get_status(self):
        def get_current_status():
            status = self._cluster.try_admin_call("/v1/status")
            return status if status and not status["stale"] else None

        return wait_until(get_current_status, "a status that is not stale")

    def get_owners(self):
        partitions = self._cluster.call_admin(f"/v1/topics/{TOPIC}")["partitions"]
        return {partition["index"]: partition["group"] for partition in partitions}

    def submit_operation(self, spec):
        """Submits `spec` twice with one request ID, as a client does after a lost response."""
        body = {"spec": spec, "request_id": str(uuid.uuid4())}
        first_id, second_id = (
            self._cluster.call_admin("/v1/operations", body)["operation_id"] for _ in range(2)
        )
        self._recorder.record_check(
            "operations", first_id == second_id, f"{body}: {first_id=} {second_id=}"
        )
        return first_id

    def submit_move(self, partitions, group_id):
        """Returns the operation's ID."""
        spec = {"type": "move", "partitions": partitions, "to_group": group_id}
        return self.submit_operation(spec)

    def control_operation(self, operation_id, action):
        try:
            self._cluster.call_admin(f"/v1/operations/{operation_id}/{action}", {})
        except AdminRefusal:
            self.wait_for_operation(operation_id, TERMINAL_STATES, timeout_seconds=0)

    def wait_for_operation(self, operation_id, expected_states=("succeeded",), **timeout):
        operation = None

        def has_ended():
            nonlocal operation
            operation = self._cluster.call_admin(f"/v1/operations/{operation_id}")
            return operation["state"] in TERMINAL_STATES

        try:
            wait_until(has_ended, "the end of an operation", **timeout)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {operation}") from error
        self._recorder.record_check(
            "operations", operation["state"] in expected_states, str(operation)
        )
        return operation["state"]

    def submit_nothing(self):
        return lambda: None

    def submit_resize(self):
        operation_id, group_count = self._submit_random_resize()

        def check_result():
            self.wait_for_operation(operation_id)
            groups = self.get_status()["groups"]
            description = f"{operation_id=} {group_count=} {groups=}"
            self._recorder.record_check("operations", len(groups) == group_count, description)

        return check_result

    def submit_cancelled_resize(self):
        operation_id, _ = self._submit_random_resize()
        delay_seconds = self._generator.uniform(0, 0.8)
        executor = ThreadPoolExecutor(1)

        def cancel_operation():
            time.sleep(delay_seconds)
            self.control_operation(operation_id, "cancel")
            self.wait_for_operation(operation_id, ("succeeded", "cancelled"))

        return executor.submit(cancel_operation).result

    def submit_rebalance(self):
        operation_id = self.submit_operation({"type": "rebalance"})
        return lambda: self.wait_for_operation(operation_id)

    def submit_replacement(self):
        old_id = self._generator.choice(
            self._generator.choice(list_groups(self.get_status()))["voters"]
        )
        new_id = self._cluster.add_node()
        operation_id = self.submit_operation(
            {"type": "replace_node", "node": old_id, "with_node": new_id}
        )
        self.replaced_node_id = old_id

        def check_result():
            self.wait_for_operation(operation_id)
            groups = list_groups(self.get_status())
            is_removed = all(old_id not in group["voters"] + group["learners"] for group in groups)
            self._recorder.record_check(
                "operations", is_removed, f"{operation_id=} {old_id=} {groups=}"
            )

        return check_result

    def _submit_random_resize(self):
        current_count = len(self.get_status()["groups"])
        counts = [
            count for count in range(MIN_GROUP_COUNT, MAX_GROUP_COUNT + 1) if count != current_count
        ]
        group_count = self._generator.choice(counts)
        spec = {"type": "resize", "groups": group_count, "retire_nodes": []}
        return self.submit_operation(spec), group_count


def move_partitions_continuously(operator, seed, stop_event):
    """Submits overlapping moves in chains that end at their origin; pauses and cancels some."""
    generator = random.Random(f"{seed}/moves")
    while not stop_event.wait(0.1):
        partitions = generator.sample(MOVING_PARTITIONS, generator.randint(1, 8))
        group_ids = [group["id"] for group in operator.get_status()["groups"]]
        destinations = generator.choices(group_ids, k=generator.randint(1, 3))
        operation_ids = []
        for group_id in [*destinations, operator.get_owners()[partitions[0]]]:
            try:
                names = [f"{TOPIC}:{partition}" for partition in partitions]
                operation_ids.append(operator.submit_move(names, group_id))
            except AdminRefusal:
                break  # A resize is removing the destination.
            stop_event.wait(generator.uniform(0, 0.2))
            for action in generator.choice(
                [[], [], [], ["cancel"], ["pause", "resume"], ["pause", "cancel"]]
            ):
                operator.control_operation(operation_ids[-1], action)
        for operation_id in operation_ids:
            # A move fails if an earlier resize removes its destination.
            operator.wait_for_operation(operation_id, TERMINAL_STATES)


def monitor_membership(cluster, recorder, stop_event):
    while not stop_event.wait(0.1):
        status = cluster.try_admin_call("/v1/status")
        for group in list_groups(status) if status and not status["stale"] else []:
            for voters in (group["voters"], group.get("outgoing_voters", [])):
                recorder.record_check(
                    "membership", len(set(voters)) == len(voters) <= 3, str(group)
                )
