"""Shows where the time of each phase went: when the machines finished, and what they did until 90% had."""

import argparse
import collections
import itertools
import math
import statistics
from collections.abc import Callable
from typing import Any

from scenario.runner import print_table

from fleet_run import stalls

Record = dict[str, Any]
Samples = dict[str, list[tuple[float, Record]]]
Interval = tuple[float, float]

STALL_MICROS = 500_000
# Above the connections that a restarted node accepts from its peers.
MIN_ACCEPTED_CONNECTIONS = 2500
MIN_COPIED_BYTES = 10**7
MIN_LEADER_RATE = 100
HIGH_STEAL_CORES = 0.25
BUSY_STATES = ("user_ms", "nice_ms", "system_ms", "irq_ms", "softirq_ms")
THREAD_COUNT = 6


def fetch_samples(hosts: list[str], *paths: str) -> Samples:
    samples: Samples = collections.defaultdict(list)
    for path in paths:
        for host, (sample_time, sample) in stalls.fetch_records(hosts, path):
            samples[host].append((sample_time, sample))
    return samples


def select_samples(samples: Samples, start_time: float, end_time: float) -> Samples:
    return {host: [entry for entry in entries if start_time < entry[0] <= end_time] for host, entries in samples.items()}


def compute_mean(samples: Samples, hosts: list[str], name: str) -> float:
    return statistics.fmean([sample[name] for host in hosts for _, sample in samples[host] if name in sample] or [0])


def find_intervals(samples: Samples, name: str, min_total: float) -> dict[str, Interval]:
    """Returns when the counter went from 1% to 97% of its growth, for each machine on which that is min_total or more."""
    intervals = {}
    for host, entries in samples.items():
        times = [sample_time for sample_time, sample in entries if name in sample]
        totals = list(itertools.accumulate(sample[name] for _, sample in entries if name in sample))
        if totals and totals[-1] >= min_total:
            first, last = (next(t for t, total in zip(times, totals) if total >= share * totals[-1]) for share in (0.01, 0.97))
            intervals[host] = (first - 1, last)
    return intervals


def find_stall_intervals(measurements: dict[str, Record], phase: Record) -> dict[str, Interval]:
    """Returns the second of the first stalled append and the end of the last, for each generator that had one."""
    intervals = {}
    for host, process in measurements.items():
        stalled = [
            (interval["epoch_second"], interval["epoch_second"] + micros / 10**6)
            for interval in process["intervals"]
            if interval["phase"] == phase["name"] and (micros := interval["statistics"]["max_latency_micros"]) > STALL_MICROS
        ]
        if stalled:
            intervals[host] = (min(start for start, _ in stalled), max(end for _, end in stalled))
    return intervals


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def summarize_work(work: str, intervals: dict[str, Interval], usage: Samples) -> Record:
    start_time = min(start for start, _ in intervals.values())
    seconds = [end - start_time for _, end in intervals.values()]
    last_host = max(intervals, key=lambda host: intervals[host][1])
    return {
        "work": work,
        "machines": len(intervals),
        "half, s": get_percentile(seconds, 0.5),
        "90%, s": get_percentile(seconds, 0.9),
        "last, s": max(seconds),
        "last machine": last_host,
        "it began after, s": intervals[last_host][0] - start_time,
        "its steal, cores": compute_mean(usage, [last_host], "steal_ms") / 1000,
    }


def summarize_machines(role: str, hosts: list[str], usage: Samples, counters: Samples) -> Record:
    samples = [sample for host in hosts for _, sample in usage[host]]
    milliseconds_by_thread: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0])
    for sample in samples:
        for name, milliseconds in sample["threads"].items():
            for index, value in enumerate(milliseconds):
                milliseconds_by_thread[name][index] += value / len(samples)
    process_cores, queued_cores = (sum(entry[index] for entry in milliseconds_by_thread.values()) / 1000 for index in (0, 1))
    busiest_threads = sorted(milliseconds_by_thread.items(), key=lambda entry: -entry[1][0])[:THREAD_COUNT]

    def compute_cores(*states: str) -> float:
        return sum(compute_mean(usage, hosts, state) for state in states) / 1000

    def compute_latency(name: str) -> float | None:
        count = compute_mean(counters, hosts, f"{name}_seconds_count")
        return 1000 * compute_mean(counters, hosts, f"{name}_seconds_sum") / count if count else None

    return {
        "role": role,
        "machines": len(hosts),
        "process": process_cores,
        "other CPU": compute_cores(*BUSY_STATES) - process_cores,
        "steal": compute_cores("steal_ms"),
        "idle": compute_cores("idle_ms", "iowait_ms"),
        "run queue": queued_cores,
        "disk busy": compute_cores("disk_busy_ms"),
        "sent MB/s": compute_mean(usage, hosts, "sent_bytes") / 10**6,
        "fsync ms": compute_latency("fsync_latency"),
        "commit ms": compute_latency("append_latency"),
        "threads, ms/s running+queued": ", ".join(f"{name} {run:.0f}+{wait:.0f}" for name, (run, wait) in busiest_threads),
    }


def print_breakdown(
    arguments: argparse.Namespace,
    phases: list[Record],
    measurements: dict[str, Record],
    merge_phase: Callable[[list[Record], str], Record],
) -> None:
    """merge_phase returns the report of `bench --merge` for the measurements of some generators in one phase."""
    all_usage = fetch_samples(arguments.servers + arguments.generators, "usage.jsonl")
    all_counters = fetch_samples(arguments.servers, "node-counters.jsonl", "machine-counters.jsonl")
    work_rows, machine_rows, steal_rows = [], [], []
    for phase in phases:
        label = {"phase": phase["name"]}
        usage, counters = (select_samples(each, phase["start_time"], phase["end_time"]) for each in (all_usage, all_counters))
        accepting = find_intervals(counters, "PassiveOpens", MIN_ACCEPTED_CONNECTIONS)
        works = {
            "stalls above 500 ms": find_stall_intervals(measurements, phase),
            "new connections": accepting,
            "copies": find_intervals(counters, "transfer_received_bytes_total", MIN_COPIED_BYTES),
        }
        work_rows += [label | summarize_work(work, intervals, usage) for work, intervals in works.items() if intervals]

        quiet_hosts = [host for host in measurements if compute_mean(usage, [host], "steal_ms") < 1000 * HIGH_STEAL_CORES]
        if quiet_hosts:
            merged = merge_phase([measurements[host] for host in quiet_hosts], phase["name"])
            figures = {name: merged["overall"][name] for name in ("p50_ms", "p99_ms", "max_ms")}
            steal_rows.append(label | {"generators": len(quiet_hosts), "worst 10 s p99": merged["worst_window_p99_ms"]} | figures)

        if intervals := accepting or works["copies"]:
            window = min(start for start, _ in intervals.values()), get_percentile([end for _, end in intervals.values()], 0.9)
            usage, counters = (select_samples(each, *window) for each in (usage, counters))
        hosts_by_role = collections.defaultdict(list)
        for host in (host for host in usage if usage[host]):
            if host in measurements:
                hosts_by_role["generators"].append(host)
            elif host in accepting:
                hosts_by_role["new leaders"].append(host)
            elif compute_mean(counters, [host], "append_latency_seconds_count") >= MIN_LEADER_RATE:
                hosts_by_role["leaders"].append(host)
            else:
                hosts_by_role["other servers"].append(host)
        for role, hosts in sorted(hosts_by_role.items()):
            role_counters = collections.defaultdict(list, counters)
            machine_rows.append(label | summarize_machines(role, hosts, usage, role_counters))
    for title, rows in {
        "When the machines finished, from the start of the first": work_rows,
        "Mean cores of a machine, until 90% had their connections or copies": machine_rows,
        f"Without the generators from which the host took {HIGH_STEAL_CORES} cores or more": steal_rows,
    }.items():
        if rows:
            print(f"{title}:")
            print_table(rows)
