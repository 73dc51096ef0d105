"""Has each stock client produce, and consume in a group, across a move and a leader kill."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from compatibility.client_run import ClientRun, list_clients
from compatibility.support import TIMEOUT_SECONDS, start_cluster
from harness.promise import mark_ci
from harness.support import (
    RepeatingTask,
    log_event,
    print_report,
    wait_until,
)

OFFSETS_TOPIC = "__consumer_offsets"
SOURCE_GROUP, DESTINATION_GROUP = 1, 2
SEND_INTERVAL_SECONDS = 0.025
# The records that are sent this long after a disruption count towards its stall.
WINDOW_SECONDS = 2


def move_topics(cluster, topics, group_id):
    def list_partitions(topic):
        partitions = cluster.run_admin_command("topic", "describe", topic)["partitions"]
        return [f"{topic}:{entry['index']}" for entry in partitions if entry["group"] != group_id]

    with ThreadPoolExecutor(len(topics)) as executor:
        partitions = [name for names in executor.map(list_partitions, topics) for name in names]
    cluster.run_admin_command("move", *partitions, "--to-group", str(group_id), "--wait", "--yes")


def wait_for_runs(runs, description, condition):
    def wait_for_run(run):
        wait_until(
            f"{run.client.name} {description}", lambda: condition(run), TIMEOUT_SECONDS, 0.25
        )

    with ThreadPoolExecutor(len(runs)) as executor:
        list(executor.map(wait_for_run, runs))


def run_disruption(runs, description, disrupt):
    """Returns the window of the disruption, once all its records have been consumed."""
    log_event(description)
    start_time = time.monotonic()
    disrupt()
    time.sleep(WINDOW_SECONDS)
    end_time = time.monotonic()
    wait_for_runs(runs, "has caught up", lambda run: run.has_consumed_until(end_time))
    return start_time, end_time


def run_disruptions(cluster, runs):
    def send_records():
        for run in runs:
            run.send_record()
        time.sleep(SEND_INTERVAL_SECONDS)

    def announce_kill():
        for run in runs:
            run.announce_kill()

    topics = [OFFSETS_TOPIC, *(run.client.name for run in runs)]
    sender = RepeatingTask("sender", send_records)
    try:
        wait_for_runs(runs, "has two active consumers", ClientRun.are_all_consumers_active)
        run_disruption(
            runs,
            "Moving all coordinators to the source group",
            lambda: move_topics(cluster, [OFFSETS_TOPIC], SOURCE_GROUP),
        )
        move_window = run_disruption(
            runs,
            "Moving all coordinators and half of the partitions",
            lambda: move_topics(cluster, topics, DESTINATION_GROUP),
        )
        run_disruption(runs, "Announcing the kill", announce_kill)
        return {
            "move": move_window,
            "kill": run_disruption(
                runs,
                "Killing the leader of all coordinators and partitions",
                lambda: cluster.kill_leader(DESTINATION_GROUP),
            ),
        }
    finally:
        sender.wait_for_stop(TIMEOUT_SECONDS)


@mark_ci
def test_clients(directory):
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(start_cluster(directory, node_count=4, group_count=2))
        clients = list_clients(cluster)
        topics = [client.name for client in clients]
        cluster.run_admin_command("topic", "create", *topics, "--partitions", "4")
        runs = []
        for client in clients:
            runs.append(ClientRun(client, cluster))
            cleanup.callback(runs[-1].kill_processes)

        windows = run_disruptions(cluster, runs)
        log_event("Verifying")
        with ThreadPoolExecutor(len(runs)) as executor:
            list(executor.map(ClientRun.finish_producer, runs))
            list(executor.map(ClientRun.verify_stored_log, runs))
        wait_for_runs(runs, "has consumed exactly the stored log", ClientRun.has_consumed_whole_log)
        wait_for_runs(runs, "has committed the end offsets", ClientRun.has_committed_whole_log)
        print_report({run.client.name: run.create_report(windows) for run in runs})
