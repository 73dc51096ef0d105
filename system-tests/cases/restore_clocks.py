"""A wrong wall clock does not make a restore reuse offsets."""

import os
import platform
from unittest import mock

from cases.mirrors import create_standby
from harness import wire
from harness.backups import create_backup, get_target
from harness.promise import check_promise, mark_expected_failure
from harness.support import check_condition

FAKETIME_LIBRARY = f"/usr/lib/{platform.machine()}-linux-gnu/faketime/libfaketimeMT.so.1"


def get_clock_variables(cluster, offset_seconds):
    """The monotonic clock is unchanged. A control run has the offset 0."""
    check_condition(os.path.exists(FAKETIME_LIBRARY), "Run: apt-get install libfaketime")
    return {
        "LD_PRELOAD": FAKETIME_LIBRARY,
        "FAKETIME": f"{0 if cluster.is_control else offset_seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def restore_twice(cluster, clock_offsets_seconds, uses_other_cluster=False):
    """The offsets are those of the clocks of `backup`, and of the two restores."""

    def use_clock(index):
        return mock.patch.dict(
            os.environ, get_clock_variables(cluster, clock_offsets_seconds[index])
        )

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, [b"saved"])
    with use_clock(0):
        create_backup(cluster)
    offsets = []
    for index in (1, 2):
        cluster.run_command("topic delete auth --yes")
        target = create_standby(cluster, 1) if uses_other_cluster and index == 2 else cluster
        with use_clock(index):
            target.run_command(f"restore {get_target(cluster)} --topic auth")
        target.run_command("partition resume --all")
        offsets += wire.append_values(target, 0, [b"later"])
    check_promise(offsets[0] < offsets[1], "two increasing offsets", offsets)


def test_backup_with_later_clock(cluster):
    restore_twice(cluster, [300, 0, 0])


def test_second_restore_with_earlier_clock(cluster):
    restore_twice(cluster, [0, 300, 0])


@mark_expected_failure
def test_restore_into_other_cluster_with_earlier_clock(cluster):
    restore_twice(cluster, [0, 300, 0], uses_other_cluster=True)
