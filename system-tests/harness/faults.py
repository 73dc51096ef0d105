"""Faults as context managers: the fault lasts while the block runs."""

import contextlib
import shutil

from harness import network
from harness.support import log_event


@contextlib.contextmanager
def kill_nodes(cluster, node_ids):
    log_event(f"kill: node_ids={node_ids}")
    for node_id in node_ids:
        cluster.nodes[node_id].kill_process()
    yield
    for node_id in node_ids:
        cluster.start_node(node_id)


@contextlib.contextmanager
def pause_node(node):
    log_event(f"pause: node_id={node.node_id}")
    node.pause_process()
    yield
    node.resume_process()


@contextlib.contextmanager
def drop_packets(rules):
    log_event(f"drop packets: {rules}")
    network.set_rules(rules)
    yield
    network.set_rules([])


def replace_directory(directory, source_directory=None):
    """Makes directory a copy of source_directory, or empty."""
    shutil.rmtree(directory, ignore_errors=True)
    if source_directory:
        network.run_command("cp", "--archive", "--sparse=always", source_directory, directory)
    else:
        directory.mkdir(parents=True)
