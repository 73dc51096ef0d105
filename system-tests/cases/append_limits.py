"""`flotilla append` stores lines that are each within the topic's max.message.bytes."""

from harness.promise import check_equal, mark_ci

LINE_COUNT = 2000


@mark_ci
def test_short_lines_with_batch_limit(cluster):
    """The limit is the example of `topic create --help`. A control run has the default."""
    cluster.initialize(1, 1)
    setting = "" if cluster.is_control else "--setting max.message.bytes=65536"
    cluster.run_command(f"topic create auth {setting}")
    lines = [f"{index:0100}" for index in range(LINE_COUNT)]
    result = cluster.try_command("append auth", "".join(f"{line}\n" for line in lines))
    stored = [int(line) for line in cluster.run_command("read auth").split()]
    check_equal((result.returncode, stored == list(range(LINE_COUNT))), (0, True))
    result = cluster.try_command("append auth", "short\n" + "x" * 70_000 + "\n")
    counts = result.returncode, cluster.count_records("auth") - LINE_COUNT
    check_equal(counts, (0, 2) if cluster.is_control else (1, 1))
