"""What a machine and its nodes count. Each sample has the changes since the previous one."""

import http.client
import re
import ssl
from pathlib import Path

TCP_COUNTERS = (
    "InSegs",
    "OutSegs",
    "RetransSegs",
    "TCPTimeouts",
    "TCPSynRetrans",
    "ListenDrops",
    "PassiveOpens",
    "ActiveOpens",
)
RECEIVE_DROP_INDEX, SEND_DROP_INDEX = 3, 11
STEAL_INDEX = 8
HISTOGRAMS = ("append_latency", "read_latency", "seal_duration", "node_task_duration", "fsync_latency")
NODE_COUNTERS = (
    "jvm_pause_seconds_total",
    "elections_total",
    "migration_redirects_total",
    "forwarded_appends_total",
    "append_latency_seconds_count",
    "append_latency_seconds_sum",
    "read_latency_seconds_count",
    "fsync_latency_seconds_count",
    "fsync_latency_seconds_sum",
    "append_errors_total",
    "transfer_received_bytes_total",
)
SERIES = re.compile(r"^flotilla_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)


def read_machine_counters() -> dict[str, float]:
    counters = {"steal_ticks": float(Path("/proc/stat").read_text().split()[STEAL_INDEX])}
    for path in ("/proc/net/snmp", "/proc/net/netstat"):
        rows = [line.split() for line in Path(path).read_text().splitlines()]
        for names, values in zip(rows[::2], rows[1::2]):
            counters |= {name: float(value) for name, value in zip(names, values) if name in TCP_COUNTERS}
    devices = [line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counters["dropped_packets"] = sum(int(row[RECEIVE_DROP_INDEX]) + int(row[SEND_DROP_INDEX]) for row in devices)
    return counters


class MachineCounters:
    def __init__(self) -> None:
        self._previous = read_machine_counters()

    def take_sample(self) -> dict[str, float]:
        previous, self._previous = self._previous, read_machine_counters()
        return {name: value - previous[name] for name, value in self._previous.items()}


class NodeCounters:
    """A histogram is reduced to the lower bound of its highest bucket that has grown, as NAME_ms."""

    def __init__(self, host: str, port: int, tls_context: ssl.SSLContext | None) -> None:
        self._connection = (
            http.client.HTTPSConnection(host, port, timeout=5, context=tls_context)
            if tls_context
            else http.client.HTTPConnection(host, port, timeout=5)
        )
        self._previous: dict[tuple[str, str], float] = {}

    def take_sample(self) -> dict[str, float]:
        try:
            self._connection.request("GET", "/metrics")
            text = self._connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return {}
        values = {(name, labels): float(value) for name, labels, value in SERIES.findall(text)}
        changes = {key: value - self._previous.get(key, value) for key, value in values.items()}
        self._previous = values
        sample = {
            counter: sum(change for (name, _), change in changes.items() if name == counter)
            for counter in NODE_COUNTERS
        }
        for histogram in HISTOGRAMS:
            total = changes.get((f"{histogram}_seconds_count", ""), 0)
            exceeded_bounds = [
                float(labels.split('"')[1])
                for (name, labels), change in changes.items()
                if name == f"{histogram}_seconds_bucket" and change < total
            ]
            sample[f"{histogram}_ms"] = 1000 * max(exceeded_bounds, default=0)
        return sample
