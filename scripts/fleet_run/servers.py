"""The processes of a server machine, and the record of each machine's resource usage."""

import functools
import http.server
import json
import os
import threading
import time
from pathlib import Path

from harness.launcher import Launcher
from harness.support import check_condition

from fleet_run import counters, files, routes, security, usage

KAFKA_PORT, PEER_PORT, ADMIN_PORT = 9092, 9440, 9640
SEED_COUNT = 3
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def list_seed_addresses(arguments, port):
    return [f"{host}:{port}" for host in arguments.servers[:SEED_COUNT]]


class FileServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def publish_directory(arguments):
    """on every machine: serves --directory read-only, and records the machine's CPU time and counters"""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=arguments.directory)
    threading.Thread(target=FileServer((arguments.host, files.FILE_PORT), handler).serve_forever, daemon=True).start()
    start_recording(arguments.directory / "machine-counters.jsonl", counters.MachineCounters().take_sample)
    record_samples(arguments.directory / "machine.jsonl", measure_machine)


def start_recording(path, take_sample):
    threading.Thread(target=record_samples, args=(path, take_sample), daemon=True).start()


def record_samples(path, take_sample):
    """Appends the Unix time and the values by name once per second, forever, also after a restart."""
    with open(path, "a", buffering=1) as output:
        while True:
            print(json.dumps([time.time(), take_sample()]), file=output)
            time.sleep(1 - time.time() % 1)


def measure_machine():
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {"machine": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND}


def measure_process(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def start_server(arguments, node_id, port_offset, zone):
    flags = {
        **security.get_server_flags(arguments),
        "node-id": node_id,
        "data-directory": f"{arguments.data_directory}/{node_id}",
        "listen-host": arguments.host,
        "zone": f"zone-{zone}",
        "kafka-port": KAFKA_PORT + port_offset,
        "peer-port": PEER_PORT + port_offset,
        "admin-port": ADMIN_PORT + port_offset,
        "join": ",".join(list_seed_addresses(arguments, PEER_PORT)),
    }
    return Launcher(arguments.launcher).start_server(flags, arguments.directory / f"node-{node_id}.log")


def run_servers(arguments):
    """on each server machine: runs its nodes, and records their CPU time"""
    check_condition(arguments.host in arguments.servers, f"--servers lacks --host {arguments.host}")
    machine_index = arguments.servers.index(arguments.host)
    if arguments.start_phase:
        files.wait_for_text(arguments.driver, f"{arguments.run}/phases", arguments.start_phase)
    processes = {}
    try:
        for offset in range(arguments.processes):
            node_id = machine_index * arguments.processes + offset + 1
            processes[node_id] = start_server(arguments, node_id, offset, machine_index % arguments.zones)
            if arguments.watch_routes:
                address = (arguments.host, KAFKA_PORT + offset)
                routes.start_watcher(arguments.directory, node_id, address, security.create_tls_context(arguments))
        log_link = arguments.directory / files.SERVER_LOG_LINK
        log_link.unlink(missing_ok=True)
        log_link.symlink_to(f"node-{min(processes)}.log")
        node_counters = counters.NodeCounters(arguments.host, ADMIN_PORT, security.create_tls_context(arguments))
        start_recording(arguments.directory / "node-counters.jsonl", node_counters.take_sample)
        sampler = usage.UsageSampler([process.pid for process in processes.values()])
        start_recording(arguments.directory / "usage.jsonl", sampler.take_sample)
        record_samples(
            arguments.directory / "nodes.jsonl",
            lambda: {node_id: measure_process(process.pid) for node_id, process in processes.items()},
        )
    finally:
        for process in processes.values():
            process.kill()
