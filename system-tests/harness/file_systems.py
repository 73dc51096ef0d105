"""File systems on loop devices, which a case can fill, freeze and damage."""

import fcntl
import os
import struct
import subprocess

from harness.drivers import DRIVER_DIRECTORY
from harness.network import run_command
from harness.support import check_condition, wait_until

FS_IOC_FIEMAP = 0xC020660B


def copy_directory(source, target):
    """Replaces target with a copy of source."""
    run_command("rm", "-rf", target)
    run_command("cp", "--archive", "--sparse=always", source, target)


def evict_from_page_cache(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class LoopFileSystem:
    """An ext4 file system that holds the data directory of one node."""

    def __init__(self, cluster, node_id, size_mb, *mkfs_options):
        self._cluster = cluster
        node = cluster.get_node(node_id)
        self.mount_point = node.directory / "disk"
        self.mount_point.mkdir()
        node.data_directory = self.mount_point / "data"
        self._image_path = node.directory / "disk.img"
        run_command("truncate", f"--size={size_mb}M", self._image_path)
        device_path = self._create_device(self._image_path)
        options = ["-qF", "-b4096", "-m0", "-Enodiscard,lazy_itable_init=0", *mkfs_options]
        run_command("mkfs.ext4", *options, device_path)
        run_command("mount", "-o", "loop", device_path, self.mount_point)
        cluster.after_kill.callback(subprocess.run, ["umount", self.mount_point])

    def _create_device(self, image_path):
        return image_path

    def freeze_writes(self):
        self._cluster.before_kill.callback(self.resume_writes)
        run_command("fsfreeze", "--freeze", self.mount_point)

    def resume_writes(self):
        subprocess.run(["fsfreeze", "--unfreeze", self.mount_point], stderr=subprocess.DEVNULL)

    def take_snapshot(self):
        """Returns a copy of the blocks, in which the files keep their inodes and change times."""
        snapshot_path = self._image_path.with_name("snapshot.img")
        self.freeze_writes()
        run_command("cp", "--sparse=always", self._image_path, snapshot_path)
        self.resume_writes()
        return snapshot_path

    def mount_snapshot(self, snapshot_path):
        run_command("umount", self.mount_point)
        snapshot_path.replace(self._image_path)
        run_command("mount", "-o", "loop", self._image_path, self.mount_point)

    def get_free_mb(self):
        status = os.statvfs(self.mount_point)
        return status.f_bavail * status.f_frsize >> 20

    def fill_space(self, free_mb):
        size_mb = self.get_free_mb() - free_mb
        run_command("fallocate", f"--length={size_mb}M", self.mount_point / "padding")

    def make_node_full(self):
        """Leaves 6 MiB, which with the file reserve is less than the node's reserve."""
        self.fill_space(6)
        wait_until("a disk is full", lambda: self._cluster.count_problems("disk_full"), 30)


class FaultyFileSystem(LoopFileSystem):
    """A file system over faulty_disk.c, whose sectors can be corrupted or made unreadable."""

    def _create_device(self, image_path):
        program, directory = image_path.with_name("faulty_disk"), image_path.with_name("fuse")
        source = DRIVER_DIRECTORY / "faulty_disk.c"
        run_command("gcc", "-O2", source, "-o", program, "-I/usr/include/fuse3", "-lfuse3")
        directory.mkdir()
        daemon = subprocess.Popen([program, image_path, directory])
        self._cluster.after_kill.callback(daemon.wait)
        self._cluster.after_kill.callback(daemon.terminate)
        wait_until("FUSE is mounted", (directory / "disk").exists, 20)
        self._control_path = directory / "control"
        return directory / "disk"

    def damage_sector(self, fault, path, file_position):
        """fault is corrupt or unreadable. The page cache keeps its intact copy."""
        request = bytearray(struct.pack("QQIIII", file_position, 1, 1, 0, 1, 0) + bytes(56))
        with path.open("rb") as file:
            fcntl.ioctl(file, FS_IOC_FIEMAP, request)
        extent_count = struct.unpack_from("I", request, 20)[0]
        check_condition(extent_count == 1, f"No extent: path={path} position={file_position}")
        logical_position, physical_position = struct.unpack_from("QQ", request, 32)
        with self._control_path.open("r+b", buffering=0) as control:
            control.write(
                f"{fault} {physical_position + file_position - logical_position}".encode()
            )
