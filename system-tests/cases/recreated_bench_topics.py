"""`verify` accepts the correct log of a topic that was deleted and created again."""

from harness.promise import check_promise

FLAGS = "--rate 200 --duration 2s --warmup 1s --partitions 2 --clients 2"


def test_verify_after_recreation(cluster):
    """The topic of a first run is deleted before a second. In a control it stays."""
    cluster.initialize(1, 1)
    cluster.run_command(f"bench {FLAGS}")
    if not cluster.is_control:
        cluster.run_command("topic delete bench --yes")
    history = cluster.directory / "run.history"
    cluster.run_command(f"bench {FLAGS} --history {history}")
    result = cluster.try_command(f"verify {history}")
    check_promise(result.returncode == 0, "no violation", result.stdout + result.stderr)
