"""The course of a run: operations alone, operations with faults, and the final reads."""

import logging
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

from clock_faults import ClockFaultInjector
from cluster import AdminRefusal, wait_until
from faults import FaultInjector, get_segment_name, read_segment_without_padding
from group_clients import fetch_final_offsets
from harness.support import TestFailure
from history import AGE_LIMIT_SECONDS, PARTITION_COUNT, TOPIC, Interval, PlannedFault, group_by
from operations import Operator, list_groups, monitor_membership, move_partitions_continuously
from recreation import TopicRecreator
from restore_faults import RestoreFaultInjector
from retention_client import PARTITION_COUNTS, scan_aged_topics
from stock_clients import scan_stored_logs
from workload import Workload

WARMUP_SECONDS = 6
# A report that is older than a restart can still show a lost replica as healthy.
HEALTHY_SECONDS = 1.5
CLUSTER_FAILURES = (TimeoutError, ChildProcessError, AdminRefusal, TestFailure)

OPERATIONS = [
    Operator.submit_resize,
    Operator.submit_replacement,
    Operator.submit_cancelled_resize,
    Operator.submit_resize,
    Operator.submit_rebalance,
    Operator.submit_nothing,
]
OWNER_PRESERVING_OPERATIONS = [Operator.submit_replacement, Operator.submit_nothing]
OUTAGE_FAULTS = [FaultInjector.suspend_majority, FaultInjector.suspend_catalog_majority]
OLD_BACKUP_FAULTS = [
    RestoreFaultInjector.restore_old_data_without_state,
    RestoreFaultInjector.restore_old_data_keeping_state,
    RestoreFaultInjector.restore_old_data_and_state,
]
# These depend on the placement of replicas, so only moves run during them.
FIXED_PLACEMENT_FAULTS = [
    FaultInjector.delete_segment_files,
    ClockFaultInjector.jump_leader_clock_forward,
    ClockFaultInjector.jump_leader_clock_backward,
    ClockFaultInjector.jump_catalog_leader_clock,
    *OLD_BACKUP_FAULTS,
]
FAULTS = [
    *OUTAGE_FAULTS,
    FaultInjector.kill_leader,
    FaultInjector.kill_catalog_leader,
    FaultInjector.kill_all_nodes,
    FaultInjector.terminate_leader,
    FaultInjector.suspend_leader,
    FaultInjector.empty_data_directory,
    FaultInjector.restore_data_directory,
    FaultInjector.restore_data_and_state,
    FaultInjector.flip_segment_bits,
    *FIXED_PLACEMENT_FAULTS,
]


class Scenario:
    def __init__(self, cluster, recorder, history_directory, arguments):
        seed = arguments.seed
        self._cluster = cluster
        self._recorder = recorder
        self._history_directory = history_directory
        self._seed = seed
        self._generator = random.Random(seed)
        self._operator = Operator(cluster, recorder, random.Random(f"{seed}/operations"))
        self._injector = FaultInjector(cluster, recorder, random.Random(f"{seed}/faults"))
        self._injectors = [
            self._injector,
            ClockFaultInjector(cluster, self._operator, recorder, arguments.clock_jump_duration),
            RestoreFaultInjector(cluster, self._operator),
        ]
        self._faults = [inject for inject in FAULTS if inject.__name__ in arguments.faults]
        self._topic_names = []
        self._workload = None

    def run_scenario(self, duration_seconds):
        for inject in self._faults:
            self._recorder.record_event(PlannedFault(inject.__name__))
        self._create_topic(TOPIC, PARTITION_COUNT)
        for name, partition_count in PARTITION_COUNTS.items():
            self._create_topic(name, partition_count, retention_ms=AGE_LIMIT_SECONDS[name] * 1000)
        self._workload = Workload(self._cluster, self._history_directory, self._seed)
        try:
            self._check_recovery(self._run_load, duration_seconds)
            failed_clients = self._workload.stop_clients()
        finally:
            self._workload.kill_clients()
        self._recorder.record_check("recovery", not failed_clients, f"{failed_clients=}")
        self._check_recovery(self._read_final_state)
        self._check_logs()

    def _check_recovery(self, function, *arguments):
        try:
            function(*arguments)
        except CLUSTER_FAILURES as error:
            logging.error("%s", error)
            self._recorder.record_check("recovery", False, str(error))

    def _run_load(self, duration_seconds):
        deadline = time.monotonic() + duration_seconds
        time.sleep(WARMUP_SECONDS)
        stop_event = threading.Event()
        recreator = TopicRecreator(self._cluster, self._operator, self._recorder)
        with ThreadPoolExecutor() as executor:
            tasks = [
                executor.submit(
                    move_partitions_continuously, self._operator, self._seed, stop_event
                ),
                executor.submit(monitor_membership, self._cluster, self._recorder, stop_event),
                executor.submit(
                    recreator.recreate_continuously, self._history_directory, stop_event
                ),
            ]
            try:
                self._run_operations_without_faults()
                self._run_faults(deadline)
            finally:
                stop_event.set()
        for task in tasks:
            task.result()

    def _run_operations_without_faults(self):
        start_time = time.monotonic()
        for submit in OPERATIONS:
            logging.info("%s, no fault", submit.__name__)
            submit(self._operator)()
        self._recorder.record_event(Interval(None, start_time, time.monotonic()))
        time.sleep(2)  # The last of those appends must not be delayed by the first fault.
        self._delete_replaced_node()
        for node_id in self._cluster.list_running_ids()[::2]:
            self._injector.create_backup(node_id)

    def _run_faults(self, deadline):
        """Injects every fault once, in a random order, and then continues until `deadline`."""
        faults = self._generator.sample(self._faults, len(self._faults))
        # These share a new group, which a resize between them could remove.
        faults.sort(key=lambda inject: inject not in OLD_BACKUP_FAULTS)
        for index, inject in enumerate(cycle(faults)):
            is_first_round = index < len(faults)
            if not is_first_round and time.monotonic() > deadline:
                return
            needs_owners = is_first_round and inject in OUTAGE_FAULTS
            submit = self._generator.choice(
                OWNER_PRESERVING_OPERATIONS if needs_owners else OPERATIONS
            )
            if inject in FIXED_PLACEMENT_FAULTS:
                submit = Operator.submit_nothing
            self._run_episode(submit, inject)

    def _run_episode(self, submit, inject):
        self._injector.status = self._wait_until_healthy()
        self._injector.fixed_owners = (
            self._operator.get_owners() if submit in OWNER_PRESERVING_OPERATIONS else {}
        )
        check_result = submit(self._operator)
        self._injector.replaced_node_id = self._operator.replaced_node_id
        self._workload.update_ports(self._cluster)
        if submit is not Operator.submit_nothing:
            time.sleep(self._generator.uniform(0, 1.5) ** 2)
        self._create_topic(f"created-{len(self._topic_names)}", 1)
        start_time = time.monotonic()
        logging.info("%s, %s at time=%.3f", submit.__name__, inject.__name__, start_time)
        (injector,) = [i for i in self._injectors if hasattr(i, inject.__name__)]
        logging.info("  %s", inject(injector))
        check_result()
        self._wait_until_healthy(HEALTHY_SECONDS)
        self._recorder.record_event(Interval(inject.__name__, start_time, time.monotonic()))
        self._recorder.record_check("recovery", True, "")
        self._delete_replaced_node()

    def _delete_replaced_node(self):
        if self._operator.replaced_node_id is not None:
            self._cluster.delete_node(self._operator.replaced_node_id)
            self._operator.replaced_node_id = None
            self._workload.update_ports(self._cluster)

    def _create_topic(self, name, partition_count, **limits):
        body = {"names": [name], "partition_count": partition_count, "request_id": name, **limits}
        self._cluster.call_admin("/v1/topics", body)
        self._topic_names.append(name)

    def _wait_until_healthy(self, stable_seconds=0):
        """Returns a status that has been healthy, and without learners, for `stable_seconds`."""
        status = None
        unhealthy_time = time.monotonic()

        def is_stable():
            nonlocal status, unhealthy_time
            if crashed_ids := self._cluster.list_crashed_ids():
                self._recorder.record_check("no-crash", False, f"{crashed_ids=}")
                raise ChildProcessError(f"nodes have exited: {crashed_ids=}")
            status = self._operator.get_status()
            if not status["healthy"] or any(
                g["learners"] or g.get("outgoing_voters") for g in list_groups(status)
            ):
                unhealthy_time = time.monotonic()
                return False
            return time.monotonic() - unhealthy_time >= stable_seconds

        try:
            wait_until(is_stable, "a healthy cluster")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: groups={status and list_groups(status)}") from error
        return status

    def _read_final_state(self):
        """Reads the logs from the current leaders, and again from disk without one of them."""
        logging.info("reading the stored logs")
        scan_stored_logs(self._cluster.get_bootstrap_servers(), 0, self._recorder)
        self._injector.kill_all_nodes()
        killed_id = self._generator.choice(self._wait_until_healthy()["groups"])["leader"]
        self._cluster.kill_nodes([killed_id])
        scan_stored_logs(self._cluster.get_bootstrap_servers(), 1, self._recorder)
        scan_aged_topics(self._cluster.get_bootstrap_servers(), self._recorder)
        fetch_final_offsets(self._cluster.get_bootstrap_servers(), self._recorder)
        listed_names = {topic["name"] for topic in self._cluster.call_admin("/v1/topics")["topics"]}
        for name in self._topic_names:
            self._recorder.record_check("topics", name in listed_names, f"topic {name} is missing")
        # A kill during a replay leaves padding in front of older bytes, beyond the durable length.
        self._cluster.start_node(killed_id)
        self._wait_until_healthy()
        self._cluster.stop_cluster()
        self._compare_segment_copies()

    def _compare_segment_copies(self):
        paths = self._cluster.directory.glob("node-*/data/segments/*.segment")
        for name, copies in group_by(paths, get_segment_name).items():
            if len(copies) > 1 and name not in self._injector.flipped_segment_names:
                contents = [read_segment_without_padding(path) for path in copies]
                longest = max(contents, key=len)
                is_identical = all(map(longest.startswith, contents))
                self._recorder.record_check(
                    "segment-copies", is_identical, f"differ: {list(map(str, copies))}"
                )

    def _check_logs(self):
        for path in sorted(self._cluster.directory.glob("logs/*.log")):
            lines = path.read_text(errors="replace").splitlines()
            failures = [
                line
                for line in lines
                if "InvariantViolationError" in line or "RaftInvariantError" in line
            ]
            self._recorder.record_check("no-crash", not failures, f"{path.name}: {failures[:1]}")
