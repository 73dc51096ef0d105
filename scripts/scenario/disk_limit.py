"""Measures what a disk can write and copy with direct I/O, when nothing else uses it."""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REQUEST_BYTES = 1 << 20
REQUESTS_PER_THREAD = 384
QUEUE_DEPTH = 4


def write_file(target_path: Path, source_path: Path | None) -> None:
    """Copies source_path, or writes random bytes without one."""
    buffer = mmap.mmap(-1, REQUEST_BYTES)
    buffer.write(os.urandom(REQUEST_BYTES))
    target = os.open(target_path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    source = os.open(source_path, os.O_RDONLY | os.O_DIRECT) if source_path else None
    for _ in range(REQUESTS_PER_THREAD):
        if source is not None:
            os.readv(source, [buffer])
        os.write(target, buffer)
    os.fdatasync(target)
    os.close(target)
    if source is not None:
        os.close(source)


def measure_rate(targets: list[Path], sources: list[Path | None]) -> int:
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(targets)) as executor:
        list(executor.map(write_file, targets, sources))
    size_bytes = len(targets) * REQUESTS_PER_THREAD * REQUEST_BYTES
    return round(size_bytes / 1e6 / (time.monotonic() - start_time))


def measure_disk_limits(parent_directory: Path) -> dict[str, int]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        originals = [Path(directory, f"original-{index}") for index in range(QUEUE_DEPTH)]
        copies = [Path(directory, f"copy-{index}") for index in range(QUEUE_DEPTH)]
        return {
            "Disk writes, MB/s": measure_rate(originals, [None] * QUEUE_DEPTH),
            "Disk copies, MB/s": measure_rate(copies, [*originals]),
        }
