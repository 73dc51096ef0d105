"""The phases of a run: operations, faults, a promotion, a reboot and a restore."""

import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from pathlib import Path

from group_clients import fetch_final_offsets
from harness import faults
from harness.admin import FINAL_STATES
from harness.case_cluster import CaseCluster
from harness.support import RepeatingTask, log_event, wait_until
from harness.wire import OFFSETS_PARTITIONS
from history import PARTITION_COUNT, TOPIC, Interval, PlannedFault, Recorder
from release.promises.clients import (
    APPLICATION_USER,
    REVOKED_USER,
    connect_to_node,
    scan_compacted_partition,
    try_append,
)
from release.promises.copies import BackupSeries, CopyScanner, FollowedBackups, MirrorProcess
from release.promises.events import (
    BACKUP,
    COMPACTED_PARTITIONS,
    COMPACTED_TOPIC,
    MIRROR,
    PRIMARY,
    RESTRICTED_TOPIC,
    TOMBSTONE_RETENTION_SECONDS,
    Access,
)
from release.promises.node_faults import RECOVERY_TIMEOUT_SECONDS, NodeFaults
from release.promises.workload import PASSWORD, Workload
from stock_clients import scan_stored_logs

INITIAL_NODE_IDS, SPARE_NODE_IDS = [1, 2, 3, 4, 5], [6, 7, 8]
STANDBY_NODE_IDS, RESTORED_NODE_IDS = [11, 12, 13], [14, 15, 16]
MIN_GROUP_COUNT, MAX_GROUP_COUNT = 2, 4
WARM_UP_SECONDS = 12
FAULTS = [name for name in vars(NodeFaults) if name.startswith("inject_")]
# The packet filter has one set of rules, which the faults of the primary cluster use.
STANDBY_FAULTS = ["inject_leader_kill", "inject_leader_pause", "inject_empty_disk"]
PARTITION_NAMES = [
    *(f"{TOPIC}:{index}" for index in range(PARTITION_COUNT)),
    *(f"{COMPACTED_TOPIC}:{index}" for index in COMPACTED_PARTITIONS),
    *OFFSETS_PARTITIONS,
    f"{RESTRICTED_TOPIC}:0",
]
COMPACTION_SETTINGS = {
    "cleanup.policy": "compact",
    "segment.ms": 1000,
    "min.cleanable.dirty.ratio": 0.01,
    "min.compaction.lag.ms": 40_000,
    "delete.retention.ms": 1000 * TOMBSTONE_RETENTION_SECONDS,
}


class Scenario:
    def __init__(
        self, cluster: CaseCluster, directory: Path, recorder: Recorder, seed: int, uses_s3: bool
    ) -> None:
        self._cluster = cluster
        self._directory = directory
        self._recorder = recorder
        self._seed = seed
        self._generator = self._create_generator("operations")
        self._spare_ids = list(SPARE_NODE_IDS)
        cluster.enable_tls(max(RESTORED_NODE_IDS))
        self._faults = NodeFaults(cluster, recorder, self._create_generator("faults"))
        generator = self._create_generator("backups")
        self._backups = (
            FollowedBackups(cluster, generator, recorder)
            if uses_s3
            else BackupSeries(cluster, generator)
        )

    def run_scenario(self) -> None:
        self._set_up_primary()
        standby = self._start_other_cluster("standby", STANDBY_NODE_IDS, 1)
        self._create_application_user(standby)
        node_ids = INITIAL_NODE_IDS + SPARE_NODE_IDS
        workload = Workload(self._cluster, node_ids, self._directory, self._seed)
        mirror = MirrorProcess(self._cluster, standby, workload.properties_path, self._recorder)
        time.sleep(WARM_UP_SECONDS)
        for node_id in INITIAL_NODE_IDS:
            self._faults.copy_directories(self._cluster.nodes[node_id])
        self._faults.wait_for_redundancy()
        self._cluster.run_command(f"acl revoke {REVOKED_USER} write --topic {RESTRICTED_TOPIC}")
        workload.revocation_event.set()
        with self._record_interval(None):
            for kind in ("move", "resize", "replace_node", "resize"):
                self._finish_operation(self._submit_operation(kind))
        self._inject_faults(standby, mirror)
        self._promote_standby(standby, mirror)
        workload.stop_clients(self._recorder)
        self._scan_primary(0)
        self._faults.inject_cluster_reboot()
        self._faults.wait_for_redundancy()
        self._scan_primary(1)
        self._stop_cluster(self._cluster)
        self._restore_backup()

    def _create_generator(self, name: str) -> random.Random:
        return random.Random(f"{self._seed}/{name}")

    @contextlib.contextmanager
    def _record_interval(self, fault: str | None) -> Iterator[None]:
        start_time = time.monotonic()
        log_event(f"interval: {fault=} {start_time=:.3f}")
        yield
        self._recorder.record_event(Interval(fault, start_time, time.monotonic()))

    def _set_up_primary(self) -> None:
        cluster = self._cluster
        cluster.initialize(len(INITIAL_NODE_IDS), MIN_GROUP_COUNT)
        cluster.seed_ids = INITIAL_NODE_IDS
        cluster.create_topic(TOPIC, PARTITION_COUNT)
        cluster.create_topic(RESTRICTED_TOPIC)
        flags = " ".join(f"--setting {name}={value}" for name, value in COMPACTION_SETTINGS.items())
        partition_count = len(COMPACTED_PARTITIONS)
        cluster.run_command(
            f"topic create {COMPACTED_TOPIC} --partitions {partition_count} {flags}"
        )
        user_flags = f"--user {APPLICATION_USER} --user {REVOKED_USER}"
        cluster.run_command(f"tls issue --directory {cluster.tls_directory} {user_flags}")
        self._create_application_user(cluster)
        cluster.run_command(f"user create {REVOKED_USER}")
        cluster.run_command(f"acl grant {REVOKED_USER} write,describe --topic {RESTRICTED_TOPIC}")

    def _create_application_user(self, cluster: CaseCluster) -> None:
        path = cluster.directory / "password"
        path.write_text(PASSWORD)
        cluster.run_command(f"user create {APPLICATION_USER} --new-password-file {path}")
        cluster.run_command(f"acl grant {APPLICATION_USER} read,write --topic '*'")
        cluster.run_command(f"acl grant {APPLICATION_USER} read --consumer-group '*'")

    def _start_other_cluster(self, name: str, node_ids: list[int], group_count: int) -> CaseCluster:
        cluster = CaseCluster(self._cluster.directory / name, False)
        # The harness deletes the data under `nodes`, and keeps the logs.
        (self._cluster.directory / "nodes" / name).mkdir()
        cluster.directory.mkdir()
        (cluster.directory / "nodes").symlink_to(self._cluster.directory / "nodes" / name)
        self._cluster.before_kill.enter_context(cluster)
        cluster.tls_directory, cluster.seed_ids = self._cluster.tls_directory, node_ids
        cluster.start_nodes(node_ids)
        cluster.run_command(f"init --groups {group_count} --expected-nodes {len(node_ids)}")
        cluster.wait_until_healthy()
        return cluster

    def _stop_cluster(self, cluster: CaseCluster) -> None:
        exited_ids = cluster.list_exited_ids()
        self._recorder.record_check("no-crash", not exited_ids, f"{exited_ids=}")
        for node in cluster.nodes.values():
            lines = node.find_log_lines("InvariantViolation")
            self._recorder.record_check("no-crash", not lines, f"{node.log_path}: {lines[:1]}")
        cluster.kill_nodes(cluster.nodes)

    def _submit_operation(self, kind: str) -> int:
        status = self._faults.admin.get_status()
        group_ids = [group["id"] for group in status["groups"]]
        spec: dict[str, object] = {"type": kind}
        if kind == "move":
            spec["partitions"] = self._generator.sample(PARTITION_NAMES, len(PARTITION_NAMES) // 2)
            spec["to_group"] = self._generator.choice(group_ids)
        elif kind == "resize":
            is_growth = len(group_ids) == MIN_GROUP_COUNT
            spec |= {
                "groups": MAX_GROUP_COUNT if is_growth else MIN_GROUP_COUNT,
                "retire_nodes": [],
            }
        elif kind == "replace_node":
            spec["node"] = self._generator.choice(status["groups"])["leader"]
            spec["with_node"] = self._spare_ids.pop(0)
            self._cluster.add_nodes([spec["with_node"]])
        log_event(f"operation: {spec}")
        return self._faults.admin.submit_operation(spec)

    def _finish_operation(self, operation_id: int) -> None:
        """Switches a retired node off."""
        admin = self._faults.admin

        def find_result() -> dict | None:
            status = admin.get_status()
            for group in [status["catalog"], *status["groups"]]:
                counts = [len(group.get(name) or []) for name in ("voters", "outgoing_voters")]
                self._recorder.record_check("membership", max(counts) <= 3, str(group))
            operation = admin.get_operation(operation_id)
            return operation if operation["state"] in FINAL_STATES else None

        operation = wait_until(f"{operation_id=} ends", find_result, RECOVERY_TIMEOUT_SECONDS, 0.2)
        log_event(f"operation {operation_id}: {operation['state']}")
        self._recorder.record_check("operations", operation["state"] == "succeeded", str(operation))
        nodes = admin.get_status()["nodes"]
        self._cluster.kill_nodes([node["id"] for node in nodes if node["state"] == "retired"])

    def _inject_faults(self, standby: CaseCluster, mirror: MirrorProcess) -> None:
        """Each fault hits an operation, while backups run and the standby has its own faults."""
        generator = self._create_generator("standby")
        standby_faults = NodeFaults(standby, self._recorder, generator)
        round_indexes = itertools.count()

        def inject_standby_fault() -> None:
            time.sleep(generator.uniform(5, 15))
            if next(round_indexes) % 3 == 0:
                mirror.restart_process()
            getattr(standby_faults, generator.choice(STANDBY_FAULTS))()
            standby_faults.wait_for_redundancy()

        tasks = [
            RepeatingTask("standby faults", inject_standby_fault),
            RepeatingTask("mirror probe", mirror.probe_target),
            RepeatingTask("backups", self._backups.add_backups),
        ]
        kinds = ["replace_node"] * len(self._spare_ids) + ["rebalance"] + ["resize"] * 4
        kinds += ["move"] * (len(FAULTS) - len(kinds))
        self._generator.shuffle(kinds)
        for fault, kind in zip(self._generator.sample(FAULTS, len(FAULTS)), kinds):
            self._recorder.record_event(PlannedFault(fault))
            with self._record_interval(fault):
                operation_id = self._submit_operation(kind)
                time.sleep(self._generator.uniform(0, 0.8))
                if fault == "inject_majority_loss":
                    self._finish_operation(operation_id)
                getattr(self._faults, fault)()
                self._finish_operation(operation_id)
                self._faults.wait_for_redundancy()
            for task in tasks:
                task.raise_error()
        for task in tasks:
            task.request_stop()
        for task in tasks:
            task.wait_for_stop(RECOVERY_TIMEOUT_SECONDS)

    def _promote_standby(self, standby: CaseCluster, mirror: MirrorProcess) -> None:
        """The mirror and the source's load still run, so only the fence keeps the copy constant."""
        record_bound_time, commit_bound_time = mirror.record_bound_time, mirror.commit_bound_time
        standby.run_command("mirror promote")
        scanner = CopyScanner(standby, MIRROR, self._recorder)
        scanner.scan_records(record_bound_time)
        mirror.wait_for_exit()
        scanner.fetch_commits(commit_bound_time)
        scanner.append_records()
        self._stop_cluster(standby)

    def _scan_primary(self, scan_index: int) -> None:
        bootstrap = self._cluster.get_bootstrap()
        scan_stored_logs(bootstrap, scan_index, self._recorder)
        fetch_final_offsets(bootstrap, self._recorder)
        for partition in COMPACTED_PARTITIONS:
            scan = scan_compacted_partition(bootstrap, PRIMARY, partition, time.monotonic())
            self._recorder.record_event(scan)

    def _restore_backup(self) -> None:
        """Kills the first command, and a node during the second. The users come from the backup."""
        cluster = self._start_other_cluster("restored", RESTORED_NODE_IDS, MIN_GROUP_COUNT)
        result = cluster.try_command(f"backup verify {self._backups.target}")
        self._recorder.record_check("backup-command", result.returncode == 0, result.stderr)
        number, start_time = max(self._backups.start_times.items())
        command_line = f"restore {self._backups.target} --number {number}"
        process = cluster.start_command(command_line)
        wait_until(
            "the restore has stored records",
            lambda: any(node.list_segment_files() for node in cluster.nodes.values()),
            60,
            0.01,
        )
        process.kill()
        process = cluster.start_command(command_line)
        time.sleep(self._generator.uniform(1, 3))
        with faults.kill_nodes(cluster, [self._generator.choice(RESTORED_NODE_IDS)]):
            outputs = process.communicate(timeout=RECOVERY_TIMEOUT_SECONDS)
        self._recorder.record_check("backup-command", process.returncode == 0, str(outputs))
        NodeFaults(cluster, self._recorder, self._generator).wait_for_redundancy()
        scanner = CopyScanner(cluster, BACKUP, self._recorder)
        scanner.scan_records(start_time)
        scanner.fetch_commits(start_time)
        cluster.run_command("partition resume --all")
        scanner.append_records()
        for node_id in RESTORED_NODE_IDS:
            with connect_to_node(cluster.tls_directory, REVOKED_USER, node_id) as connection:
                fields = ("Produce", time.monotonic(), try_append(connection, RESTRICTED_TOPIC))
            self._recorder.record_event(Access(REVOKED_USER, node_id, *fields))
        self._stop_cluster(cluster)
