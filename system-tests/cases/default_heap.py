"""The default settings of a machine with 32 GiB fit 50,000 clients."""

from harness.promise import check_promise

# What Linux leaves to programs.
MEMORY_MEGABYTES = 31 * 1024 + 256
PAIR_COUNT = 50_000 * 300


def test_producer_limit_of_default_heap(cluster):
    node = cluster.get_node(1)
    node.java_options = f"-XX:MaxRAM={MEMORY_MEGABYTES}m -XX:-AlwaysPreTouch {cluster.java_options}"
    node.start_process(cluster.list_addresses("peer", [1]))
    cluster.initialize(1, 1)
    limit = node.read_metric("flotilla_producer_states_max")
    check_promise(limit >= PAIR_COUNT, f"{PAIR_COUNT} producer states fit", f"{limit=}")
