"""Faults. Each method injects one, undoes what an operator would undo, and returns a description.

A fault that destroys data affects one node, and the driver waits for the repair before the next.
"""

import shutil
import time
from contextlib import suppress

from cluster import wait_until
from history import Outage, SegmentRepair, compute_digest
from operations import MOVING_PARTITIONS, list_groups

OUTAGE_SECONDS = 4
FLIPPED_FILE_COUNT = 6
DELETED_FILE_COUNT = 2


def get_segment_name(path):
    """Returns "PARTITION_ID-BASE_OFFSET", which is the same on all nodes."""
    return path.name.rpartition("-")[0]


def find_latest_segment(directory, prefix):
    """A file is named "PARTITION_ID-BASE_OFFSET-FILE_ID". A repair can assign a new FILE_ID."""
    return max(
        directory.glob(f"{prefix}-*.segment"),
        key=lambda path: [int(part) for part in path.stem.split("-")],
        default=None,
    )


def read_segment_without_padding(path):
    """Omits the zeros that fill the file's last block."""
    return path.read_bytes().rstrip(b"\0")


def inspect_repair(deleted_path, content):
    path = find_latest_segment(deleted_path.parent, get_segment_name(deleted_path))
    digest = compute_digest(path.read_bytes()[: len(content)]) if path else None
    return SegmentRepair(str(deleted_path), compute_digest(content), digest)


class FaultInjector:
    def __init__(self, cluster, recorder, generator):
        self._cluster = cluster
        self._recorder = recorder
        self._generator = generator
        self._backup_directory = cluster.directory.with_name("backups")
        self.flipped_segment_names = set()
        # The driver sets these before each fault.
        self.status = None
        self.fixed_owners = {}
        self.replaced_node_id = None

    def kill_leader(self):
        return self._restart_after_kill(self._choose_leader())

    def kill_catalog_leader(self):
        return self._restart_after_kill(self.status["catalog"]["leader"])

    def kill_all_nodes(self):
        self._cluster.kill_nodes(self._cluster.list_running_ids())
        self._cluster.restart_cluster()
        return "all nodes"

    def terminate_leader(self):
        node_id = self._choose_leader()
        self._cluster.stop_node(node_id)
        self._cluster.start_node(node_id)
        return f"{node_id=}"

    def suspend_leader(self):
        node_id = self._choose_leader()
        self._cluster.suspend_nodes([node_id])
        time.sleep(self._generator.uniform(0.4, 3))
        self._cluster.resume_nodes([node_id])
        return f"{node_id=}"

    def suspend_majority(self):
        return self._suspend_majority_of(self._generator.choice(self.status["groups"]))

    def suspend_catalog_majority(self):
        return self._suspend_majority_of(self.status["catalog"])

    def empty_data_directory(self):
        node_id = self._choose_leader()
        self._cluster.kill_nodes([node_id])
        shutil.rmtree(self._cluster.get_data_directory(node_id))
        self._cluster.get_data_directory(node_id).mkdir()
        self._cluster.start_node(node_id)
        return f"{node_id=}"

    def restore_data_directory(self):
        return self._restore_directories(["data"])

    def restore_data_and_state(self):
        """Rolls back the marker too, like a machine snapshot, so only peers can detect the loss."""
        return self._restore_directories(["data", "state"])

    def flip_segment_bits(self):
        """Damages each segment on at most one node per run, so an intact majority remains."""
        node_id = self._choose_leader()
        self._cluster.suspend_nodes([node_id])
        paths = [
            path
            for path in sorted(self._cluster.get_data_directory(node_id).glob("segments/*.segment"))
            if get_segment_name(path) not in self.flipped_segment_names
            and read_segment_without_padding(path)
        ]
        positions = {}
        for path in self._generator.sample(paths, min(FLIPPED_FILE_COUNT, len(paths))):
            self.flipped_segment_names.add(get_segment_name(path))
            positions[path.name] = self._generator.randrange(
                len(read_segment_without_padding(path))
            )
            with open(path, "r+b") as file:
                file.seek(positions[path.name])
                (byte,) = file.read(1)
                file.seek(positions[path.name])
                file.write(bytes([byte ^ (1 << self._generator.randrange(8))]))
        self._cluster.resume_nodes([node_id])
        return f"{node_id=} {positions=}"

    def delete_segment_files(self):
        """Deletes different open segments on two voters of one group, and waits for new copies."""
        candidates = [(g, self._list_open_segment_names(g)) for g in self.status["groups"]]
        group, names = max(candidates, key=lambda candidate: len(candidate[1]))
        node_ids = self._generator.sample(group["voters"], 2)
        contents = {}
        for index in range(len(node_ids)):
            if index:
                node_ids[index] = self._choose_follower(group, node_ids)
            node_id = node_ids[index]
            self._cluster.stop_node(node_id)
            for name in names[index::2][:DELETED_FILE_COUNT]:
                directory = self._cluster.get_data_directory(node_id) / "segments"
                path = find_latest_segment(directory, name)
                contents[path] = read_segment_without_padding(path)
                path.unlink()
        for node_id in node_ids:
            self._cluster.start_node(node_id)

        def list_repairs():
            return [inspect_repair(path, content) for path, content in contents.items()]

        with suppress(TimeoutError):  # The checker reports it.
            wait_until(
                lambda: all(r.digest == r.expected_digest for r in list_repairs()), "the repair"
            )
        for repair in list_repairs():
            self._recorder.record_event(repair)
        return f"{node_ids=} sizes={ {path.name: len(c) for path, c in contents.items()} }"

    def _choose_follower(self, group, node_ids):
        """A leader's stop waits 20 s for its clients, after which the first node is replaced."""
        stopped_id, drawn_id = node_ids
        leader_ids = {g["leader"] for g in self._cluster.call_admin("/v1/status")["groups"]}
        return min(
            (node_id for node_id in group["voters"] if node_id != stopped_id),
            key=lambda node_id: (node_id in leader_ids, node_id != drawn_id),
        )

    def _list_open_segment_names(self, group):
        """Covers the partitions that stay in `group`. Their IDs are their indexes."""
        directory = self._cluster.get_data_directory(group["leader"]) / "segments"
        names = []
        for partition, group_id in self.fixed_owners.items():
            path = find_latest_segment(directory, partition)
            if path and group_id == group["id"] and partition not in MOVING_PARTITIONS:
                if get_segment_name(path) not in self.flipped_segment_names:
                    names.append(get_segment_name(path))
        return names

    def _choose_leader(self):
        leaders = [group["leader"] for group in self.status["groups"] if group["leader"]]
        return self._generator.choice(leaders)

    def _restart_after_kill(self, node_id):
        self._cluster.kill_nodes([node_id])
        time.sleep(self._generator.uniform(0, 2))
        self._cluster.start_node(node_id)
        return f"{node_id=}"

    def _suspend_majority_of(self, group):
        """Spares the node that is being replaced, so the old and the new membership both lose."""
        node_ids = self._generator.sample(
            [v for v in group["voters"] if v != self.replaced_node_id], 2
        )
        voters = {group["id"]: set(group["voters"]) for group in list_groups(self.status)}
        without_majority, with_majority = [], []
        for partition, group_id in self.fixed_owners.items():
            suspended_count = len(voters[group_id].intersection(node_ids))
            if partition not in MOVING_PARTITIONS:
                (without_majority if suspended_count >= 2 else with_majority).append(partition)
        self._cluster.suspend_nodes(node_ids)
        start_time = time.monotonic()
        time.sleep(OUTAGE_SECONDS)
        self._recorder.record_event(
            Outage(start_time, time.monotonic(), without_majority, with_majority)
        )
        self._cluster.resume_nodes(node_ids)
        return f"{node_ids=}"

    def _restore_directories(self, names):
        """Restores the node's oldest copy, which can be from an earlier membership."""
        node_id = self._choose_leader()
        node_directory = self._cluster.get_data_directory(node_id).parent
        backup = self._backup_directory / str(node_id)
        if not backup.exists():
            self.create_backup(node_id)
            time.sleep(self._generator.uniform(0.5, 2))
        self._cluster.kill_nodes([node_id])
        for name in names:
            shutil.rmtree(node_directory / name)
            shutil.copytree(backup / name, node_directory / name)
        shutil.rmtree(backup)
        self._cluster.start_node(node_id)
        return f"{node_id=}"

    def create_backup(self, node_id):
        self._cluster.create_backup(node_id, self._backup_directory / str(node_id))
