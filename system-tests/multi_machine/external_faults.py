"""Runs load and operations on an initialized cluster while something else injects faults.

End the faults and restart every node before --duration is over, or before creating --stop-file.
A machine that was destroyed can return with its node ID, or with a new one and the same --host;
the test then replaces the old node by the new one.
"""

import argparse
import random
import time
from pathlib import Path

from harness.admin import AdminClient
from harness.load_run import check_recovery, start_operations
from harness.operations import OperationDriver
from harness.support import log_event, run_test, wait_until
from harness.workload import Workload, add_workload_arguments


def find_replacement(status):
    """Returns the IDs of a node that is down and of a newer node on its host, or None."""
    for node in status["nodes"]:
        for other in status["nodes"]:
            is_successor = other["host"] == node["host"] and other["id"] > node["id"]
            if is_successor and (node["state"], other["state"]) == ("down", "up"):
                return node["id"], other["id"]
    return None


def run_external_faults(arguments):
    arguments.directory.mkdir(parents=True)
    admin = AdminClient(lambda: arguments.admin.split(","))
    bootstrap_addresses = arguments.bootstrap.split(",")
    driver = OperationDriver(
        admin, random.Random(arguments.seed), arguments.partitions, find_replacement
    )
    max_seconds = arguments.duration + 400
    with Workload(arguments.directory, bootstrap_addresses, arguments, max_seconds) as workload:
        wait_until("the load has started", workload.has_started, 60)
        log_event("ready for faults")
        operation_task = start_operations(driver)
        deadline = time.monotonic() + arguments.duration
        while time.monotonic() < deadline and not (
            arguments.stop_file and arguments.stop_file.exists()
        ):
            workload.check_running()
            operation_task.raise_error()
            time.sleep(0.5)
        report = check_recovery(admin, operation_task, workload, lambda: bootstrap_addresses)
    return report | {"operations": driver.counts}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin", required=True, metavar="HOST:PORT[,...]")
    parser.add_argument("--bootstrap", required=True, metavar="HOST:PORT[,...]")
    parser.add_argument("--directory", required=True, type=Path, help="a new output directory")
    parser.add_argument("--duration", type=int, default=600, help="seconds of faults")
    parser.add_argument("--stop-file", type=Path, help="its creation ends the faults early")
    parser.add_argument("--seed", type=int, default=1)
    add_workload_arguments(parser, partition_count=4000)
    run_test(run_external_faults, parser.parse_args())
