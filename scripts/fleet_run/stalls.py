"""Attributes the slow appends of each phase to nodes, generators and causes."""

import argparse
import collections
import json
import re
import time
from collections.abc import Callable
from typing import Any

from fleet_run import files

Record = dict[str, Any]
ROW_COUNT = 3
MAX_EVENT_COUNT = 40
EVENT = re.compile(r"Leading: .* term=(?!1$|2$)|SetDegraded| WARN | ERROR ")


def fetch_records(hosts: list[str], path: str) -> list[tuple[str, Any]]:
    lines_by_host = zip(hosts, files.fetch_lines(hosts, path))
    return [(host, json.loads(line)) for host, lines in lines_by_host for line in lines]


def print_counts(title: str, stalls: list[Record], get_key: Callable[[Record], str], row_count: int) -> None:
    counts: collections.Counter[str] = collections.Counter()
    for stall in stalls:
        counts[get_key(stall)] += stall["append_count"]
    print(f"  {title}:", "; ".join(f"{key} {count}" for key, count in counts.most_common(row_count)))


def print_appends(stalls: list[Record], start_time: float) -> None:
    print_counts("by cause", stalls, lambda stall: stall["cause"], 2 * ROW_COUNT)
    print_counts("by node", stalls, lambda stall: f"{stall['node']} ({stall['cause']})", ROW_COUNT)
    print_counts("by generator", stalls, lambda stall: stall["generator"], ROW_COUNT)
    print_counts("by second", stalls, lambda stall: f"+{stall['time'] - start_time:.0f}s", ROW_COUNT)
    for stall in sorted(stalls, key=lambda stall: -stall["max_ms"])[:ROW_COUNT]:
        print(
            f"  {stall['max_ms']} ms until +{stall['time'] - start_time:.0f}s,",
            f"{stall['generator']} to {stall['node']}: {stall['slowest']}",
        )


def print_counters(samples: list[tuple[str, Any]], phase: Record) -> None:
    """Prints the highest value of a second, and the sum over all machines unless it is a duration."""
    values_by_name = collections.defaultdict(list)
    for host, (sample_time, sample) in samples:
        if phase["start_time"] <= sample_time <= phase["end_time"]:
            for name, value in sample.items():
                values_by_name[name].append((value, host, sample_time - phase["start_time"]))
    texts = []
    for name, values in values_by_name.items():
        value, host, seconds = max(values)
        total = "" if name.endswith("_ms") else f" of {sum(entry[0] for entry in values):g}"
        if value > 0 and not name.endswith(("_count", "_sum")):
            texts.append(f"{name} {value:g}{total} ({host} +{seconds:.0f}s)")
    print("  peaks:", "; ".join(texts))


def print_events(arguments: argparse.Namespace) -> None:
    """Prints the changes of leaders, degraded nodes and warnings, and each message only once."""
    lines_by_message: dict[str, str] = {}
    for host, lines in zip(arguments.servers, files.fetch_lines(arguments.servers, files.SERVER_LOG_LINK)):
        for line in filter(EVENT.search, lines):
            message = line.partition("] ")[2]
            lines_by_message.setdefault(message, f"{line[11:23]} {host} {message[:130]}")
    print(f"The latest of {len(lines_by_message)} events, in UTC:")
    print(*sorted(lines_by_message.values())[-MAX_EVENT_COUNT:], sep="\n", flush=True)


def print_stalls(arguments: argparse.Namespace, phases: list[Record]) -> None:
    stalls = [
        stall | {"generator": host, "phase": line["phase"], "time": line["epoch_ms"] / 1000}
        for host, line in fetch_records(arguments.generators, f"{arguments.run}/stall-log")
        for stall in line["stalls"]
    ]
    samples = fetch_records(arguments.servers, "node-counters.jsonl")
    samples += fetch_records(arguments.servers + arguments.generators, "machine-counters.jsonl")
    for phase in phases:
        start = time.strftime("%H:%M:%S", time.gmtime(phase["start_time"]))
        print(f"Appends above --stall-threshold in the phase {phase['name']}, from {start} UTC")
        print_appends([stall for stall in stalls if stall["phase"] == phase["name"]], phase["start_time"])
        print_counters(samples, phase)
    print_events(arguments)
