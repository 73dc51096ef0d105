"""A promotion reuses no offset of its source, and with --source leaves no record behind."""

from cases.mirrors import create_standby, mirror_once, write_records
from harness import wire
from harness.promise import check_equal, check_promise


def test_promotion_during_failback(cluster):
    """The mirror back to the primary has copied only what precedes the standby's gap.

    A control run mirrors once more, after the first promotion.
    """
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    write_records(cluster, "auth", 100)
    standby = create_standby(cluster, 1)
    mirror_once(cluster, standby)
    cluster.run_command("topic delete auth --yes")
    mirror_once(standby, cluster)
    standby.run_command("mirror promote")
    source_values = wire.append_values(standby, 0, wire.create_values("source", 3))
    if cluster.is_control:
        mirror_once(standby, cluster)
    standby.kill_nodes(standby.nodes)
    cluster.run_command("mirror promote")
    target_values = wire.append_values(cluster, 0, wire.create_values("target", 3))
    check_equal(sorted(source_values.keys() & target_values.keys()), [])


def test_topic_created_since_last_mirror_run(cluster):
    """A control run has `mirror --once` before the promotion, as the manual of 0.4 has."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    standby = create_standby(cluster, 1)
    mirror_once(cluster, standby)
    cluster.create_topic("later")
    write_records(cluster, "later", 10)
    if cluster.is_control:
        mirror_once(cluster, standby)
    result = standby.try_command(f"mirror promote --source {cluster.get_bootstrap()}")
    topic_list = standby.run_command("topic list")
    check_promise(
        "later" in topic_list + result.stdout + result.stderr,
        "the topic 'later' is copied or named",
        f"exit_status={result.returncode} {result.stdout=} {result.stderr=} {topic_list=}",
    )
    if result.returncode:
        mirror_once(cluster, standby)
        standby.run_command(f"mirror promote --source {cluster.get_bootstrap()}")
    check_equal(standby.count_records("later"), 10)


def test_source_topic_created_again_after_its_promotion(cluster):
    """The standby has promoted a predecessor of 'refunds'; in a control run, none."""
    cluster.initialize(1, 1)
    standby = create_standby(cluster, 1)
    for name in ("auth", "refunds"):
        cluster.create_topic(name)
    mirror_once(cluster, standby, "--topic auth" if cluster.is_control else "")
    promotion = f"mirror promote --source {cluster.get_bootstrap()}"
    if not cluster.is_control:
        standby.run_command(f"{promotion} --topic refunds")
    cluster.run_command("topic delete refunds --yes")
    cluster.create_topic("refunds")
    result = standby.try_command(promotion)
    check_promise(result.returncode and "refunds" in result.stderr, "a refusal", result)
