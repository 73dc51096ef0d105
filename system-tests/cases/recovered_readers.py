"""`read --follow`, like the library's reader, fails if a recovery loses a delivered record."""

import time

from harness import wire
from harness.promise import check_promise
from harness.support import check_condition, poll_until, start_thread, wait_until


def test_follow_after_lost_records(cluster):
    """The survivor was down during the last appends. In a control run it has all of them."""
    index = cluster.create_separate_partition()
    process = cluster.start_command(f"read auth:{index} --follow --offsets")
    cluster.before_kill.callback(process.kill)
    lines = []
    start_thread(lambda: [lines.append(line.strip()) for line in process.stdout])
    wire.append_values(cluster, index, wire.create_values("kept", 5))
    survivor = cluster.list_followers(2)[0]
    time.sleep(2)
    if not cluster.is_control:
        cluster.kill_nodes([survivor.node_id])
    wire.append_values(cluster, index, wire.create_values("last", 5))
    wait_until("the reader has printed 10 records", lambda: len(lines) == 10, 30)
    time.sleep(2)
    cluster.kill_nodes({4, 5, 6} - {survivor.node_id})
    if not cluster.is_control:
        cluster.start_nodes([survivor.node_id])
    time.sleep(8)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    check_condition(wire.append_values(cluster, index, [b"new"]), "The append has failed")
    poll_until(lambda: process.poll() is not None or lines[-1].endswith("new"), 30)
    stored = cluster.run_command(f"read auth:{index} --offsets").splitlines()
    lost_lines = [line for line in lines if line not in stored]
    check_promise(
        not lost_lines or process.poll() == 1,
        "exit_status=1 if a printed record is lost",
        f"exit_status={process.poll()} {lost_lines=} last_line={lines[-1]!r}",
    )
