"""Runs one workload against one running cluster."""

import json
import os
import re
import shlex
import subprocess
import threading
import time
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

from .targets import HOST, LAUNCHER, ComparisonError, run_command

PROGRESS_LINE = re.compile(r" *(\d+)/\d+ s .* ([\d,]+) acknowledged")
# Bounds the time that a saturated server adds to a run, without closing slow connections early.
TIMEOUT_FLAGS = "--timeout 5s --request-timeout 5s --setup-timeout 90s"
# Appends to every partition, and waits for the acknowledgments.
PRIMING_FLAGS = (
    "--zipf 0 --record-size 32 --clients 4 --rate 8000 --warmup 0s --duration 4s"
    " --tail-readers 0 --history-readers 0 --timeout 90s --request-timeout 60s"
)
# The live data of 1,000 producers leaves too little of the default heap at these rates.
BENCH_JAVA_OPTIONS = "-Xms1536m -XX:SoftMaxHeapSize=1536m"
EVICTION_INTERVAL_SECONDS = 0.25


@dataclass(frozen=True)
class Sample:
    """Cumulative counters at one progress line of `bench`."""

    seconds: float
    acknowledged_count: int
    server_cpu_seconds: float
    bench_cpu_seconds: float
    written_bytes: int


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sum_process_field(pids, file, field):
    matches = [
        re.search(rf"^{field}:\s*(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.MULTILINE)
        for pid in pids
    ]
    if not all(matches):
        raise ComparisonError(f"a server process has exited: pids={pids}")
    return sum(int(match[1]) for match in matches)


@contextmanager
def evict_page_cache(directory):
    """Keeps dropping the cached pages of directory, so that every pass of a scan is cold."""
    stopped = threading.Event()

    def evict_until_stopped():
        while not stopped.wait(EVICTION_INTERVAL_SECONDS):
            for file in directory.rglob("*"):
                with suppress(OSError), open(file, "rb") as stream:
                    os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    thread = threading.Thread(target=evict_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


def create_bench_command(layout, flags, history_file):
    values = {}
    for token in shlex.split(flags):
        if token.startswith("--"):
            current_values = values[token] = []
        else:
            current_values.append(token)
    arguments = [token for flag in values for token in (flag, *values[flag])]
    common_arguments = ["--bootstrap", f"{HOST}:{layout.base_port}", "--history", history_file]
    return [LAUNCHER, "bench", "--json", *common_arguments, *arguments]


def run_bench(command, cluster, log_directory, measured_seconds):
    """Returns the report, and a sample for each second of measured_seconds."""
    samples = []
    report_file, log_file = log_directory / "report.json", log_directory / "bench.log"
    with open(report_file, "w") as report, open(log_file, "w", buffering=1) as log:
        java_options = f"{BENCH_JAVA_OPTIONS} {os.environ.get('FLOTILLA_JAVA_OPTIONS', '')}"
        environment = os.environ | {"FLOTILLA_JAVA_OPTIONS": java_options}
        process = subprocess.Popen(
            command, stdout=report, stderr=subprocess.PIPE, text=True, env=environment
        )
        try:
            for line in process.stderr:
                log.write(line)
                match = PROGRESS_LINE.match(line)
                if match and int(match[1]) in measured_seconds:
                    samples.append(
                        Sample(
                            time.monotonic(),
                            int(match[2].replace(",", "")),
                            sum(map(read_cpu_seconds, cluster.pids)),
                            read_cpu_seconds(process.pid),
                            sum_process_field(cluster.pids, "io", "write_bytes"),
                        )
                    )
        finally:
            process.kill()
            process.wait()
    if len(samples) < 2 or report_file.stat().st_size == 0:
        raise ComparisonError(f"bench failed: {log_file.read_text()[-1000:]}")
    return json.loads(report_file.read_text()), samples


def summarize_run(report, samples):
    first, last, overall = samples[0], samples[-1], report["overall"]
    append_count = max(1, last.acknowledged_count - first.acknowledged_count)
    return {
        "rate": append_count / (last.seconds - first.seconds),
        "p50_ms": float(overall["p50_ms"]),
        "p99_ms": float(overall["p99_ms"]),
        "server_cpu_us": 1e6 * (last.server_cpu_seconds - first.server_cpu_seconds) / append_count,
        "bench_cpu_us": 1e6 * (last.bench_cpu_seconds - first.bench_cpu_seconds) / append_count,
        "disk_bytes": (last.written_bytes - first.written_bytes) / append_count,
        "delivery_p99_ms": overall["delivery_p99_ms"],
        "history_mb_s": report["reads"]["history_bytes"] / 1e6 / overall["duration_seconds"],
        "error_count": overall["refused_count"] + overall["unknown_count"],
        "p99_ms_by_second": [float(second["p99_ms"]) for second in report["timeline"]],
    }


def measure_run(cluster, layout, workload, rate, options):
    """Returns the figures of one run. Raises ComparisonError if verification fails."""
    history_files = [layout.data_directory / "run.history"]
    if cluster.needs_priming:
        flags = f"{workload.flags} {options.bench_flags} {PRIMING_FLAGS}"
        run_command(*create_bench_command(layout, flags, os.devnull))
    if workload.preload_flags:
        history_files.append(layout.data_directory / "preload.history")
        flags = f"--setup-timeout 90s {workload.preload_flags}"
        run_command(*create_bench_command(layout, flags, history_files[1]))
        os.sync()
    flags = (
        f"{TIMEOUT_FLAGS} {workload.flags} --rate {rate} --warmup {options.warmup}s"
        f" --duration {options.duration}s {options.bench_flags}"
    )
    with evict_page_cache(layout.data_directory) if workload.evicts_page_cache else nullcontext():
        report, samples = run_bench(
            create_bench_command(layout, flags, history_files[0]),
            cluster,
            layout.log_directory,
            # The line of the last second is printed after the load has ended.
            range(options.warmup, options.warmup + options.duration),
        )
    result = summarize_run(report, samples)
    result["peak_rss_mb"] = sum_process_field(cluster.pids, "status", "VmHWM") / 1024
    result["verified"] = cluster.stores_records and not options.no_verify
    if result["verified"]:
        run_command(LAUNCHER, "verify", "--bootstrap", f"{HOST}:{layout.base_port}", *history_files)
    return result
