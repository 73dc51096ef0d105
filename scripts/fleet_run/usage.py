"""What a machine's processors, disks and links did, and how long its threads ran and waited for a processor."""

import collections
import os
import re
from collections.abc import Iterable
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
MILLISECONDS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
DISK_BUSY_INDEX = 12
SENT_BYTES_INDEX = 8


def read_machine_usage() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    usage = {f"{state}_ms": int(count) * MILLISECONDS_PER_TICK for state, count in zip(CPU_STATES, ticks)}
    for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        usage[f"disk:{row[2]}"] = int(row[DISK_BUSY_INDEX])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, _, values = line.partition(":")
        usage[f"link:{name.strip()}"] = int(values.split()[SENT_BYTES_INDEX])
    return usage


def read_threads(process_ids: Iterable[int]) -> dict[str, tuple[str, int, int]]:
    """Returns the name without its digits, and the running and the run-queue nanoseconds, by thread ID."""
    threads = {}
    for process_id in process_ids:
        for task in Path(f"/proc/{process_id}/task").glob("*"):
            try:
                running_nanos, queued_nanos, _ = map(int, (task / "schedstat").read_text().split())
                name = re.sub(r"(-\d*)+$|#\d+$", "", (task / "comm").read_text().strip())
            except (OSError, ValueError):  # The thread has exited.
                continue
            threads[task.name] = (name, running_nanos, queued_nanos)
    return threads


class UsageSampler:
    """Each sample has the changes since the previous one. Of disks and links it has the busiest."""

    def __init__(self, process_ids: list[int]) -> None:
        self._process_ids = process_ids
        self._machine = read_machine_usage()
        self._threads = read_threads(process_ids)

    def take_sample(self) -> dict[str, object]:
        previous_machine, self._machine = self._machine, read_machine_usage()
        previous_threads, self._threads = self._threads, read_threads(self._process_ids)
        changes = {name: value - previous_machine.get(name, value) for name, value in self._machine.items()}
        nanos_by_name: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
        for thread_id, (name, running_nanos, queued_nanos) in self._threads.items():
            _, previous_running_nanos, previous_queued_nanos = previous_threads.get(thread_id, (name, 0, 0))
            nanos_by_name[name][0] += running_nanos - previous_running_nanos
            nanos_by_name[name][1] += queued_nanos - previous_queued_nanos
        return {
            **{name: value for name, value in changes.items() if name.endswith("_ms")},
            "disk_busy_ms": max((value for name, value in changes.items() if name.startswith("disk:")), default=0),
            "sent_bytes": max(value for name, value in changes.items() if name.startswith("link:")),
            "threads": {
                name: [round(value / 10**6) for value in nanos]
                for name, nanos in nanos_by_name.items()
                if sum(nanos) >= 10**6
            },
        }
