"""One generator machine: its share of the load, and then its share of the verification."""

import subprocess
import tempfile
import time
from pathlib import Path

from harness.support import check_condition

from fleet_run import files, security, servers, usage


def run_load(arguments):
    """on each generator machine: runs `bench` through the driver's phases, and then `verify`"""
    check_condition(arguments.host in arguments.generators, f"--generators lacks --host {arguments.host}")
    index = arguments.generators.index(arguments.host)
    common_flags = [
        f"--bootstrap={','.join(servers.list_seed_addresses(arguments, servers.KAFKA_PORT))}",
        f"--process-index={index}",
        f"--process-count={len(arguments.generators)}",
        *security.list_load_flags(arguments),
    ]
    run_bench(arguments, common_flags)
    verify_histories(arguments, common_flags, arguments.generators[index:] + arguments.generators[:index])


def run_bench(arguments, common_flags):
    directory = arguments.directory / arguments.run
    partition_count = files.wait_for_text(arguments.driver, f"{arguments.run}/partitions").strip()
    command = [arguments.launcher, "bench", *common_flags, *arguments.bench_flags]
    command += [f"--topic={arguments.run}", f"--partitions={partition_count}", "--duration=15m"]
    command += [f"--{name}={directory}/{name}" for name in ("history", "measurements", "phase-file", "stall-log")]
    with open(directory / "bench.log", "w") as log, open(directory / "phase-file", "w") as phase_file:
        process = subprocess.Popen(command, stdout=log, stderr=log)
        servers.start_recording(arguments.directory / "usage.jsonl", usage.UsageSampler([process.pid]).take_sample)
        try:
            while process.poll() is None:
                phases = files.fetch_text(arguments.driver, f"{arguments.run}/phases")
                print(phases[phase_file.tell() :], end="", file=phase_file, flush=True)
                time.sleep(0.5)
        finally:
            process.kill()
    (directory / "exit-status").write_text(str(process.returncode))


def verify_histories(arguments, common_flags, hosts):
    """Checks this machine's share of the partitions against the histories of all machines."""
    directory = arguments.directory / arguments.run
    with tempfile.TemporaryDirectory() as history_directory:

        def download_history(host):
            files.wait_for_text(host, f"{arguments.run}/exit-status")
            files.download_file(host, f"{arguments.run}/history", Path(history_directory, host))
            return Path(history_directory, host)

        paths = files.map_hosts(download_history, hosts, thread_count=4)
        result = subprocess.run(
            [arguments.launcher, "verify", "--json", *common_flags, *paths], capture_output=True, text=True
        )
    (directory / "verification").write_text(result.stdout or f"No result: {result.stderr}")
