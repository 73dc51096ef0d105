"""Collects the measurements, the CPU times and the verification results of all machines."""

import collections
import itertools
import json
import statistics
import tempfile
from pathlib import Path

from harness.support import check_condition
from scenario.runner import print_table, run_flotilla

from fleet_run import breakdown, files, plot, stalls


def merge_phases(arguments, measurements, names):
    """Returns the report of `bench --merge` for the named phases only."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(len(measurements))]
        for path, process in zip(paths, measurements):
            selection = {
                "phases": [phase for phase in process["phases"] if phase["name"] in names],
                "intervals": [interval for interval in process["intervals"] if interval["phase"] in names],
            }
            path.write_text(json.dumps(process | selection))
        return run_flotilla(arguments, "bench", "--merge", *paths)


def fetch_samples(hosts, path):
    return [[json.loads(line) for line in lines] for lines in files.fetch_lines(hosts, path)]


def compute_cores(machines, phase):
    """Returns the name and the mean number of busy cores of each sampled process or machine."""
    cores = []
    for samples in machines:
        selected = [sample for sample in samples if phase["start_time"] <= sample[0] <= phase["end_time"]]
        if len(selected) > 1:
            duration = selected[-1][0] - selected[0][0]
            for name in selected[0][1]:
                # The CPU time of a process restarts with it.
                changes = (max(later[name] - earlier[name], 0) for (_, earlier), (_, later) in itertools.pairwise(selected))
                cores.append((name, sum(changes) / duration))
    return cores


def format_distribution(named_values):
    values = [value for _, value in named_values] or [0]
    return f"{statistics.median(values):.2f} / {max(values):.2f}"


def print_phases(arguments, phases):
    def fetch_measurements(host):
        files.wait_for_text(host, f"{arguments.run}/exit-status")
        return json.loads(files.fetch_text(host, f"{arguments.run}/measurements"))

    measurements = files.map_hosts(fetch_measurements, arguments.generators)
    overall = merge_phases(arguments, measurements, [phase["name"] for phase in phases])
    (arguments.directory / arguments.run / "report.json").write_text(json.dumps(overall))
    (arguments.directory / arguments.run / "latency.svg").write_text(plot.draw_latency(overall))
    nodes, server_machines, generator_machines = files.map_hosts(
        lambda source: fetch_samples(*source),
        [
            (arguments.servers, "nodes.jsonl"),
            (arguments.servers, "machine.jsonl"),
            (arguments.generators, "machine.jsonl"),
        ],
    )

    def summarize_phase(phase):
        merged = merge_phases(arguments, measurements, [phase["name"]])
        summary, operation = merged["overall"], phase.get("operation", {})
        node_cores = compute_cores(nodes, phase)
        return {
            "phase": phase["name"],
            "s": round(summary["duration_seconds"]),
            "appends/s": summary["rate"],
            "p50 ms": summary["p50_ms"],
            "p99 ms": summary["p99_ms"],
            "worst 10 s p99": merged["worst_window_p99_ms"],
            "max ms": summary["max_ms"],
            "errors": summary["refused_count"] + summary["unknown_count"],
            "send delay p99 ms": summary["send_delay_p99_ms"],
            "tail p99 ms": summary["tail_read_p99_ms"],
            "handoff ms": operation.get("handoff_ms"),
            "operation ms": operation.get("duration_ms"),
            "MB": operation.get("bytes_total", 0) // 10**6,
            "plan s": phase.get("plan_seconds"),
            "status s": phase["status_seconds"],
            "catalog terms": phase["last_catalog_term"] - phase["first_catalog_term"],
            "appends/s per used core": round(summary["rate"] / sum(cores for _, cores in node_cores)),
            "catalog leader cores": dict(node_cores).get(str(phase["catalog_leader"])),
            "node cores": format_distribution(node_cores),
            "server machine cores": format_distribution(compute_cores(server_machines, phase)),
            "generator cores": format_distribution(compute_cores(generator_machines, phase)),
        }

    print_table(files.map_hosts(summarize_phase, phases, thread_count=4))
    print("Cores are the median and the maximum.", overall["reads"], overall["errors"][:3], flush=True)
    breakdown.print_breakdown(
        arguments,
        phases,
        dict(zip(arguments.generators, measurements)),
        lambda selection, name: merge_phases(arguments, selection, [name]),
    )


def print_route_changes(arguments, phases):
    """Shows how long the groups of the failed leaders had none, and how long routes took to spread."""
    down_ids = set(phases[-1].get("down_node_ids", []))
    times_by_route, times_by_partition = collections.defaultdict(list), collections.defaultdict(list)
    for lines in files.fetch_lines(arguments.servers, "routes.log"):
        for seen_time, node_id, index, epoch, _, old_leader in (map(float, line.split()) for line in lines):
            if node_id not in down_ids:
                times_by_route[index, epoch].append(seen_time)
                if old_leader in down_ids and seen_time > arguments.failure_time:
                    times_by_partition[index].append(seen_time - arguments.failure_time)
    failovers = times_by_partition.values()
    earlier_changes = [times for times in times_by_route.values() if min(times) < arguments.failure_time]
    for description, values in {
        "Seconds from the failure until the first node has the new leader": map(min, failovers),
        "Seconds from the first node to the last": (max(times) - min(times) for times in failovers),
        "Nodes that showed the change": map(len, failovers),
        "Seconds from the first node to the last, before the failure": (
            max(times) - min(times) for times in earlier_changes
        ),
    }.items():
        numbered_values = list(enumerate(values))
        print(f"{description}: {format_distribution(numbered_values)} ({len(numbered_values)} routes)")


def check_verification(arguments):
    texts = files.map_hosts(
        lambda host: files.wait_for_text(host, f"{arguments.run}/verification"), arguments.generators
    )
    totals = collections.Counter()
    for host, text in zip(arguments.generators, texts):
        check_condition(text.startswith("{") and json.loads(text)["passed"], f"verify on {host}: {text}")
        result = json.loads(text)
        totals.update({key: result[key] for key in result if key.endswith("_count") and key != "history_count"})
    print(f"Verified {len(texts)} histories: {dict(totals)}", flush=True)


def print_report(arguments):
    """on the driver's machine: prints the report of a finished run again"""
    files.use_copies(arguments.copies)
    phases = json.loads((arguments.directory / arguments.run / "phases.json").read_text())
    if arguments.failure_time:
        print_route_changes(arguments, phases)
    else:
        print_phases(arguments, phases)
        check_verification(arguments)
        stalls.print_stalls(arguments, phases)
