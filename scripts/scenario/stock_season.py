"""Measures stock Java and librdkafka producers with TLS while a local cluster grows by half,
replaces a leader's node, moves partitions, stops a leader and shrinks back, and verifies both logs.
--rate, --clients and --partitions apply to each library."""

import bisect
import collections
import time
from typing import Any

from harness.support import check_condition

from scenario import librdkafka_load, load
from scenario.runner import create_parser, print_table, run_flotilla, run_scenario

WINDOW_SECONDS = 10


class Season:
    def __init__(self, cluster: Any, java_load: load.Load) -> None:
        self._cluster = cluster
        self._java_load = java_load
        self.start_seconds = {"steady": time.monotonic()}

    def begin_phase(self, name: str) -> None:
        end_seconds = max(self.start_seconds.values()) + self._cluster.arguments.phase_seconds
        time.sleep(max(0, end_seconds - time.monotonic()))
        self.start_seconds[name] = time.monotonic()
        self._java_load.begin_phase(name)

    def run_phases(self, added_ids: list[int]) -> None:
        cluster, group_count = self._cluster, self._cluster.arguments.groups
        self.begin_phase("grow")
        self._run_operation({"type": "resize", "groups": group_count + -(-group_count // 2)})

        self.begin_phase("replace")
        nodes = cluster.admin.get_status()["nodes"]
        spare_id = min((n["replica_count"], -n["id"], n["id"]) for n in nodes if n["id"] in added_ids)[2]
        leader_id = self._list_groups()[0]["leader"]
        self._run_operation({"type": "replace_node", "node": leader_id, "with_node": spare_id})
        cluster.local_cluster.kill_nodes([leader_id])
        added_ids.remove(leader_id if leader_id in added_ids else spare_id)

        self.begin_phase("move")
        group_id = self._list_groups()[0]["id"]
        for topic in (load.TOPIC, librdkafka_load.TOPIC):
            partitions = load.describe_partitions(cluster, topic)
            indexes = [entry["index"] for entry in partitions if entry["group"] != group_id][::3]
            load.wait_for_success(cluster, load.submit_move(cluster, topic, indexes, group_id))

        self.begin_phase("stop")
        leader_id = self._list_groups()[0]["leader"]
        cluster.local_cluster.stop_node(leader_id)
        cluster.start_node(leader_id)

        self.begin_phase("shrink")
        self._run_operation({"type": "resize", "groups": group_count, "retire_nodes": added_ids})
        cluster.local_cluster.kill_nodes(added_ids)
        self.begin_phase("final")

    def _list_groups(self) -> list[dict[str, Any]]:
        return [group for group in self._cluster.admin.get_status()["groups"] if group["leader"]]

    def _run_operation(self, specification: dict[str, Any]) -> None:
        load.wait_for_success(self._cluster, self._cluster.admin.submit_operation(specification))


def compute_p99(latencies: list[float]) -> float:
    return sorted(latencies)[len(latencies) * 99 // 100]


def summarize_appends(
    appends: list[librdkafka_load.Append], start_seconds: dict[str, float]
) -> dict[str, Any]:
    """Returns the fields of a report of `flotilla bench` that the table shows."""
    names, starts = list(start_seconds), list(start_seconds.values())
    by_phase, by_second = collections.defaultdict(list), collections.defaultdict(list)
    for append in appends:
        if append.scheduled_seconds >= starts[0]:
            by_phase[names[bisect.bisect(starts, append.scheduled_seconds) - 1]].append(append.latency_ms)
            by_second[int(append.scheduled_seconds - starts[0])].append(append.latency_ms)
    windows = (
        [latency for second in range(first, first + WINDOW_SECONDS) for latency in by_second[second]]
        for first in range(max(1, max(by_second) - WINDOW_SECONDS + 1))
    )
    return {
        "worst_window_p99_ms": max(map(compute_p99, windows)),
        "longest_stall_ms": max(map(max, by_phase.values())),
        "phases": [
            {"name": name, "p99_ms": compute_p99(latencies), "max_ms": max(latencies)}
            for name, latencies in by_phase.items()
        ],
    }


def format_row(library: str, report: dict[str, Any], names: list[str]) -> dict[str, str]:
    figures = {phase["name"]: (phase["p99_ms"], phase["max_ms"]) for phase in report["phases"]}
    figures["worst 10 s"] = report["worst_window_p99_ms"], report["longest_stall_ms"]
    return {"p99 / maximum, ms": library} | {
        name: "{:.1f} / {:.0f}".format(*map(float, figures[name])) for name in [*names, "worst 10 s"]
    }


def measure_season(cluster: Any) -> None:
    arguments = cluster.arguments
    check_condition(not arguments.admin, "--admin is not supported: the season adds and kills nodes")
    cluster.add_nodes(-(-arguments.nodes // 2))
    added_ids = [node_id for node_id in cluster.local_cluster.pids if node_id > arguments.nodes]
    command = ["topic", "create", librdkafka_load.TOPIC, f"--partitions={arguments.partitions}"]
    run_flotilla(arguments, *command, f"--admin={cluster.admin_addresses}")
    sizes = arguments.clients, arguments.rate, arguments.partitions
    with librdkafka_load.LibrdkafkaLoad(cluster, *sizes) as native_load, load.Load(cluster) as java_load:
        flags = {"client": "stock", "clients": arguments.clients, "tail-readers": 1}
        java_cohort = java_load.start_cohort("java", flags)
        java_load.measure_steady_state(0)
        season = Season(cluster, java_load)
        season.run_phases(added_ids)
        names = list(season.start_seconds)
        season.begin_phase("end")
        appends = native_load.collect_appends()
        reports = {
            "Java": java_cohort.collect_report(),
            "librdkafka": summarize_appends(appends, season.start_seconds),
        }
        java_load.verify_histories()
        native_load.verify_appends(appends)
        print_table([format_row(library, report, names) for library, report in reports.items()])


if __name__ == "__main__":
    parser = create_parser(__doc__, node_count=6, group_count=2)
    parser.add_argument("--clients", type=int, default=40)
    parser.add_argument("--phase-seconds", type=int, default=10, help="the least time of a phase")
    parser.set_defaults(secure=True, rate=4000, partitions=100)
    run_scenario(parser, measure_season)
