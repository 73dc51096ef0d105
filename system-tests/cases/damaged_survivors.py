"""The dry run of a recovery names the offsets that the recovery loses."""

import re
import time

from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import check_condition

DAMAGED_POSITION = 5_000_000


@mark_slow
@mark_expected_failure
def test_dry_run_with_damaged_block(cluster):
    """The only survivor has a flipped bit in a closed segment. A control run has none."""
    partition = cluster.create_separate_partition()
    cluster.append_megabytes(f"auth:{partition}", 70)
    cluster.stop_nodes([4])
    cluster.kill_nodes([5, 6])
    if not cluster.is_control:
        path = max(cluster.nodes[4].list_segment_files(), key=lambda each: each.stat().st_size)
        with path.open("r+b") as file:
            file.seek(DAMAGED_POSITION)
            (byte,) = file.read(1)
            file.seek(DAMAGED_POSITION)
            file.write(bytes([byte ^ 1]))
    cluster.start_nodes([4])
    time.sleep(10)
    report = cluster.run_command("node scrub 4 --wait")
    check_condition(" 1 damaged" in report or cluster.is_control, f"No damage was found: {report}")
    plan = cluster.run_command("group recover 2 --dry-run")
    lost_ranges = re.findall(r"auth:\d+ offsets \d+ to \d+", plan)
    check_equal(len(lost_ranges), 0 if cluster.is_control else 1)
