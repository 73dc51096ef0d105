"""The cases of crashes at ten times their load and on the same heap, beside another producer."""

import time

from cases import memory_limits, restarts
from harness import users
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import poll_until

LOAD_FACTOR = 10


def get_tls_settings(cluster):
    if not cluster.tls_directory:
        return {}
    return {
        "security.protocol": "ssl",
        "ssl.ca.location": str(cluster.tls_directory / "ca.crt"),
        "ssl.certificate.location": str(cluster.tls_directory / "other.crt"),
        "ssl.key.location": str(cluster.tls_directory / "other.key"),
    }


def start_other_producer(cluster):
    if cluster.tls_directory:
        users.create_certified_user(cluster, "other", "read,write", "other")
    cluster.create_topic("other")
    # It shares its address with the load, so it connects before that reaches the connection limit.
    settings = {"enable.sparse.connections": False, "reconnect.backoff.max.ms": 100}
    settings |= get_tls_settings(cluster)
    return RecordingProducer(cluster, "other", settings=settings).start_load(50)


def run_with_tenfold_load(cluster, test_function, max_stall_seconds=10):
    """The other producer starts after `init`."""
    initialize, producer, start_time = cluster.initialize, None, None

    def initialize_with_producer(*arguments):
        nonlocal producer, start_time
        initialize(*arguments)
        producer, start_time = start_other_producer(cluster), time.monotonic()

    cluster.initialize = initialize_with_producer
    test_function(cluster, LOAD_FACTOR)
    stall_seconds = producer.get_longest_stall(start_time)
    check_promise(
        stall_seconds <= max_stall_seconds,
        f"stall_seconds<={max_stall_seconds}",
        f"stall_seconds={stall_seconds}",
    )
    check_equal(producer.stop_load().find_violations(tls_settings=get_tls_settings(cluster)), [])
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 300)
    check_no_exit(cluster)
    check_promise(cluster.is_healthy(), "the cluster is healthy", cluster.list_problems())


def create_case(test_function, **options):
    return mark_slow(lambda cluster: run_with_tenfold_load(cluster, test_function, **options))


def find_segment_sectors(node):
    """Returns the first and the last 10 sectors of each segment."""
    sectors = []
    for path in node.list_segment_files():
        positions = range(0, path.stat().st_size, 4096)
        damaged_positions = {*positions[:LOAD_FACTOR], *positions[-LOAD_FACTOR:]}
        sectors += [(path, position) for position in damaged_positions]
    return sectors


def find_segment_and_inventory_sectors(node):
    return [*find_segment_sectors(node), (node.data_directory / "segments/inventory", 0)]


def create_sector_case(find_sectors):
    def check_sectors(cluster, load_factor):
        producer = restarts.check_unreadable_sector(cluster, find_sectors, load_factor)
        check_equal(producer.find_violations(), [])

    return create_case(check_sectors)


test_unreadable_segments = create_sector_case(find_segment_sectors)
test_unreadable_inventory = create_sector_case(find_segment_and_inventory_sectors)
test_wal_header_in_record = create_case(restarts.test_wal_header_in_record)
# The stall includes the restart of all nodes.
test_replay_of_large_records = create_case(
    restarts.test_replay_of_large_records, max_stall_seconds=60
)
test_many_repairs = create_case(restarts.test_many_repairs)
test_open_file_limit = create_case(restarts.test_open_file_limit)
test_timestamp_lookups = create_case(memory_limits.test_timestamp_lookups)
test_waiting_fetches = create_case(memory_limits.test_waiting_fetches)
test_authorizer_cache = create_case(memory_limits.test_authorizer_cache)
test_unread_metadata = create_case(memory_limits.test_unread_metadata)
test_catch_up_in_many_groups = create_case(memory_limits.test_catch_up_in_many_groups)
test_large_creation = create_case(memory_limits.test_large_creation)
