"""`backup --follow` keeps its interval after nodes are retired and switched off."""

import itertools
import json
import time

from harness import network
from harness.backups import get_target
from harness.promise import check_promise, mark_slow
from harness.support import start_thread, wait_until

RETIRED_IDS = list(range(2, 10))


@mark_slow
def test_follow_after_shrink(cluster):
    """Eight nodes are retired while it runs. In a control run it starts afterwards."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.add_nodes(RETIRED_IDS)
    times_ms = []

    def start_backup():
        process = cluster.start_command(f"backup {get_target(cluster)} --follow --json", [1])
        cluster.before_kill.callback(process.kill)
        reports = map(json.loads, process.stdout)
        start_thread(lambda: [times_ms.append(report["complete_until_ms"]) for report in reports])
        wait_until("the first backup is complete", lambda: times_ms, 30)

    if not cluster.is_control:
        start_backup()
    cluster.run_command(f"node retire {' '.join(map(str, RETIRED_IDS))} --wait --yes")
    cluster.stop_nodes(RETIRED_IDS)
    # A machine that is switched off answers no packet.
    network.set_rules([network.create_drop_rule([network.CLIENT_ID], RETIRED_IDS)])
    if cluster.is_control:
        start_backup()
    time.sleep(60)
    pairs = itertools.pairwise([*times_ms, time.time() * 1000])
    intervals = [round((later - earlier) / 1000) for earlier, later in pairs]
    check_promise(max(intervals) <= 8, "a backup every 5 s", f"{intervals=}")
