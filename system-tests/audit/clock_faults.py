"""Jumps of one node's wall clock. Each public method injects one and returns a description."""

import re
import time
from contextlib import suppress
from datetime import datetime

from cluster import Cluster, wait_until
from group_protocol import ACTIVE_GROUPS, IDLE_GROUPS, call_port, find_coordinator
from history import ClockJump, Recorder
from operations import Operator
from retention_client import ALL_PARTITIONS

# Exceeds the age limit of every topic, and the 30 days after which an unused group is deleted.
JUMP_SECONDS = 40 * 86_400
OFFSETS_PARTITIONS = [f"__consumer_offsets:{index}" for index in range(16)]
UNSUPPORTED_API_KEY = 9999
LOG_TIMESTAMP = re.compile(r"^\d{4}-\d\d-\d\dT\S+(?= )", re.MULTILINE)


class ClockFaultInjector:
    def __init__(
        self, cluster: Cluster, operator: Operator, recorder: Recorder, hold_seconds: int
    ) -> None:
        self._hold_seconds = hold_seconds
        self._cluster = cluster
        self._operator = operator
        self._recorder = recorder

    def jump_leader_clock_forward(self) -> str:
        return wait_until(lambda: self._try_leader_jump(0, JUMP_SECONDS), "a stable leader")

    def jump_leader_clock_backward(self) -> str:
        return wait_until(lambda: self._try_leader_jump(-1, -JUMP_SECONDS), "a stable leader")

    def jump_catalog_leader_clock(self) -> str:
        node_id = wait_until(
            lambda: self._operator.get_status()["catalog"]["leader"], "a catalog leader"
        )
        for offset_seconds in (-JUMP_SECONDS, JUMP_SECONDS):
            self._set_clock_offset(node_id, offset_seconds)
            time.sleep(1)
        self._set_clock_offset(node_id, 0)
        return f"{node_id=}"

    def _try_leader_jump(self, group_index: int, offset_seconds: int) -> str | None:
        """Jumps the clock of a node that leads every aged partition and coordinates every group.

        Half of the coordinators are loaded before the jump, and half with the wrong clock. Returns
        None if the node has lost its leadership meanwhile.
        """
        group = self._operator.get_status()["groups"][group_index]
        node_id = group["leader"]
        if not node_id:
            return None
        aged_partitions = [f"{topic}:{index}" for topic, index in ALL_PARTITIONS]
        self._move_partitions(aged_partitions + OFFSETS_PARTITIONS[::2], group["id"])
        self._set_clock_offset(node_id, offset_seconds)
        self._move_partitions(OFFSETS_PARTITIONS[1::2], group["id"])
        time.sleep(self._hold_seconds)
        is_leader = self._is_coordinator(node_id)
        self._set_clock_offset(node_id, 0)
        return f"{node_id=} {offset_seconds=}" if is_leader else None

    def _move_partitions(self, partitions: list[str], group_id: int) -> None:
        self._operator.wait_for_operation(self._operator.submit_move(partitions, group_id))

    def _is_coordinator(self, node_id: int) -> bool:
        port = self._cluster.get_kafka_port(node_id)
        try:
            return all(find_coordinator(port, g) == port for g in ACTIVE_GROUPS + IDLE_GROUPS)
        except OSError:
            return False

    def _set_clock_offset(self, node_id: int, offset_seconds: int) -> None:
        """Returns when the node's log shows the offset, and records the measured one."""
        self._cluster.set_clock_offset(node_id, offset_seconds)
        jump = ClockJump(node_id, offset_seconds, None)

        def has_jumped() -> bool:
            nonlocal jump
            jump = jump._replace(measured_seconds=self._measure_clock_offset(node_id))
            return jump.has_taken_effect()

        with suppress(TimeoutError):  # The checker reports it.
            wait_until(has_jumped, "the clock jump", timeout_seconds=15)
        self._recorder.record_event(jump)

    def _measure_clock_offset(self, node_id: int) -> float | None:
        """Sends an unsupported request, which the node logs with its wall-clock time."""
        with open(self._cluster.directory / f"logs/node-{node_id}.log", errors="replace") as log:
            log.seek(0, 2)
            with suppress(OSError):
                call_port(self._cluster.get_kafka_port(node_id), UNSUPPORTED_API_KEY, 0, b"")
            time.sleep(0.1)
            timestamps = LOG_TIMESTAMP.findall(log.read())
        if not timestamps:
            return None
        return datetime.fromisoformat(timestamps[-1]).timestamp() - time.time()
