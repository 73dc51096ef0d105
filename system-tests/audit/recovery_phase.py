"""The course of a run with --recoveries: two nodes are lost, and their groups are recovered."""

import logging
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import wait_until
from history import PARTITION_COUNT, TOPIC, Recovery
from operations import TERMINAL_STATES, Operator, list_groups
from stock_clients import (
    PARTITIONS,
    RECOMMENDED_SETTINGS,
    ProducerProfile,
    run_producer,
    scan_stored_logs,
)
from unrouted_client import call_node, send_produce
from workload import ClientContext

LOAD_SECONDS = 3
# Exceeds the lag of an idle voter, and the age of a node's last report.
SETTLE_SECONDS = 3
PRODUCER_PROFILE = ProducerProfile(
    500,
    {**RECOMMENDED_SETTINGS, "enable.idempotence": False, "message.timeout.ms": 5000},
    partition_weights=[1.0] * PARTITION_COUNT,
)


class RecoveryPhase:
    def __init__(self, cluster, recorder, seed):
        self._cluster = cluster
        self._recorder = recorder
        self._generator = random.Random(seed)
        self._operator = Operator(cluster, recorder, self._generator)

    def run_recoveries(self):
        """Each group, the catalog included, loses its majority at least once."""
        body = {"names": [TOPIC], "partition_count": PARTITION_COUNT, "request_id": TOPIC}
        self._cluster.call_admin("/v1/topics", body)
        group_ids = list(self._wait_for_voters())
        for index, group_id in enumerate(self._generator.sample(group_ids, len(group_ids))):
            self._run_recovery(group_id, 2 * index)

    def _run_recovery(self, group_id, scan_index):
        start_time = time.monotonic()
        self._wait_for_voters()
        with self._run_load():
            pass
        voters_by_group = self._wait_for_voters()
        survivor_id, *lost_ids = self._generator.sample(voters_by_group[group_id], 3)
        group_ids = [key for key, voters in voters_by_group.items() if set(lost_ids) < set(voters)]
        logging.info("group_ids=%s survivor_id=%d lost_ids=%s", group_ids, survivor_id, lost_ids)

        fault_time = time.monotonic()
        self._cluster.kill_nodes([survivor_id])
        self._move_partitions(group_id)
        with self._run_load():
            self._cluster.kill_nodes(lost_ids)
        self._cluster.start_node(survivor_id)
        for lost_group_id in group_ids:
            time.sleep(SETTLE_SECONDS)
            self._cluster.recover_group(lost_group_id or "catalog")

        names = self._cluster.call_admin("/v1/recovery")["read_only_partitions"]
        read_only = [index for index in PARTITIONS if f"{TOPIC}:{index}" in names]
        recovered_time = time.monotonic()
        for port in self._cluster.list_kafka_ports():
            call_node(send_produce, port, PARTITIONS, self._recorder)
        scan_stored_logs(self._cluster.get_bootstrap_servers(), scan_index, self._recorder)

        resume_time = time.monotonic()
        self._cluster.call_admin("/v1/partitions/resume", {"all": True})
        self._return_lost_nodes(lost_ids, survivor_id, scan_index + 1)
        times = (start_time, fault_time, recovered_time, resume_time, time.monotonic())
        self._recorder.record_event(Recovery(scan_index, read_only, *times))

    def _move_partitions(self, group_id):
        """Moves one partition away from a data group, and one to it. The survivor misses both."""
        owners = self._operator.get_owners()
        owned = [index for index, owner in owners.items() if owner == group_id]
        if not owned:
            return
        incoming = self._generator.choice(sorted(owners.keys() - owned))
        destinations = {self._generator.choice(owned): owners[incoming], incoming: group_id}
        for index, destination_id in destinations.items():
            self._operator.submit_move([f"{TOPIC}:{index}"], destination_id)
        wait_until(
            lambda: destinations.items() <= self._operator.get_owners().items(), f"{destinations=}"
        )

    def _return_lost_nodes(self, lost_ids, survivor_id, scan_index):
        """Starts the lost nodes with their disks, and reads the logs without the survivor."""
        with self._run_load():
            for node_id in lost_ids:
                self._cluster.start_node(node_id)
            self._wait_for_voters()
        self._cluster.kill_nodes([survivor_id])
        scan_stored_logs(self._cluster.get_bootstrap_servers(), scan_index, self._recorder)
        self._cluster.start_node(survivor_id)

    @contextmanager
    def _run_load(self):
        """Runs a new producer for LOAD_SECONDS, and then until the end of the block."""
        stop_event = threading.Event()
        seed, servers = self._generator.getrandbits(64), self._cluster.get_bootstrap_servers()
        context = ClientContext("producer", seed, servers, [], stop_event)
        with ThreadPoolExecutor(1) as executor:
            task = executor.submit(run_producer, PRODUCER_PROFILE, context, self._recorder)
            try:
                time.sleep(LOAD_SECONDS)
                yield
            finally:
                stop_event.set()
        task.result()

    def _wait_for_voters(self):
        """Returns the voters by group ID, once each group has three and no operation runs."""

        def find_voters():
            if crashed_ids := self._cluster.list_crashed_ids():
                raise ChildProcessError(f"nodes have exited: {crashed_ids=}")
            operations = self._cluster.call_admin("/v1/operations")["operations"]
            groups = list_groups(self._operator.get_status())
            is_complete = all(o["state"] in TERMINAL_STATES for o in operations) and all(
                g["leader"]
                and len(g["voters"]) == 3
                and not (g["learners"] or g.get("outgoing_voters"))
                for g in groups
            )
            return is_complete and {group["id"]: group["voters"] for group in groups}

        time.sleep(SETTLE_SECONDS)
        return wait_until(find_voters, "three voters in each group, and the end of all operations")
