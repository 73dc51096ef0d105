"""Runs a cluster under load and faults, and prints one line per promise of docs/guarantees.md."""

import argparse
import gc
import logging
import shutil
import signal
import sys
import tempfile
from operator import attrgetter
from pathlib import Path

from checker import PROMISES, History, check_history, list_latencies
from cluster import Cluster
from history import Recorder, group_by, load_events
from recovery_checks import RECOVERY_PROMISES
from recovery_phase import RecoveryPhase
from scenario import CLUSTER_FAILURES, FAULTS, Scenario

NODE_COUNT = 7
GROUP_COUNT = 3
MAX_EXAMPLE_COUNT = 3


def parse_arguments():
    parser = argparse.ArgumentParser(prog="system-tests/audit/run", description=__doc__)
    parser.add_argument(
        "--seed", type=int, default=1, help="of the faults, operations and values (default 1)"
    )
    parser.add_argument(
        "--duration",
        type=int,
        default=180,
        metavar="S",
        help="seconds of load, at least one of each fault (default 180)",
    )
    parser.add_argument(
        "--base-port",
        type=int,
        default=30000,
        metavar="P",
        help="first of 1,000 ports (default 30000)",
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the data, the logs and the history"
    )
    parser.add_argument(
        "--clock-jump-duration",
        type=int,
        default=6,
        metavar="S",
        help="seconds for which a leader's clock is wrong (default 6); "
        "above 600, this includes a search for unused consumer groups",
    )
    fault_names = [inject.__name__ for inject in FAULTS]
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=fault_names,
        default=fault_names,
        metavar="NAME",
        help="inject only these, of: %(choices)s",
    )
    parser.add_argument(
        "--recoveries",
        action="store_true",
        help="instead of the faults and operations, destroy each group's majority and recover it",
    )
    parser.add_argument(
        "--checkout",
        type=Path,
        default=Path(__file__).resolve().parents[2],
        metavar="DIR",
        help="the checkout whose bin/flotilla is audited (default: this one)",
    )
    return parser.parse_args()


def record_history(arguments, directory):
    history_directory = directory / "history"
    history_directory.mkdir()
    cluster = Cluster(directory / "cluster", arguments.checkout)
    try:
        cluster.start_cluster(NODE_COUNT, GROUP_COUNT, arguments.base_port)
        with Recorder(history_directory, "driver") as recorder:
            if arguments.recoveries:
                RecoveryPhase(cluster, recorder, arguments.seed).run_recoveries()
            else:
                scenario = Scenario(cluster, recorder, history_directory, arguments)
                scenario.run_scenario(arguments.duration)
    finally:
        cluster.kill_cluster()
        if not arguments.keep:
            for data_directory in [*directory.glob("cluster/node-*/"), *directory.glob("backups")]:
                shutil.rmtree(data_directory)
    gc.disable()  # The history has millions of objects and no reference cycles.
    return History(load_events(history_directory))


def log_longest_latencies(history):
    for fault, intervals in group_by(history.intervals, attrgetter("fault")).items():
        rows = [row for interval in intervals for row in list_latencies(history, interval)]
        maxima = [
            f"{producer}={max(producer_rows)[0]:.2f}"
            for producer, producer_rows in group_by(rows, lambda row: row[1].producer).items()
        ]
        logging.info(
            "longest latency in seconds, %s (%d): %s",
            fault or "no fault",
            len(intervals),
            " ".join(maxima),
        )


def print_verdicts(verdicts):
    for verdict in verdicts:
        counts = f"{len(verdict.violations):,} violations in {verdict.check_count:,} checks"
        print(f"{verdict.get_status():9} {verdict.promise:14} {verdict.statement}: {counts}")
        for violation in verdict.violations[:MAX_EXAMPLE_COUNT]:
            print(f"{'':24} {violation}")


def run_audit():
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    logging.getLogger("kafka").disabled = True
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="flotilla-audit-"))
    logging.info("seed=%d directory=%s", arguments.seed, directory)
    try:
        history = record_history(arguments, directory)
    except (*CLUSTER_FAILURES, KeyboardInterrupt) as error:
        print(f"error: {error!r}; the logs are in {directory}")
        return 1
    log_longest_latencies(history)
    verdicts = check_history(history, RECOVERY_PROMISES if arguments.recoveries else PROMISES)
    print_verdicts(verdicts)
    has_passed = all(verdict.get_status() == "PASS" for verdict in verdicts)
    if has_passed and not arguments.keep:
        shutil.rmtree(directory)
    else:
        print(f"The logs and the history are in {directory}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(run_audit())
