"""The cases of crashes at ten times their load and on the same heap, beside another producer."""

import contextlib
import time

from cases import memory_limits, restarts
from harness import users, wire
from harness.drivers import JavaAdmin
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow, mark_timed
from harness.support import log_event, poll_until

pytestmark = mark_timed

LOAD_FACTOR = 10
INVALID_COMMIT_OFFSET_SIZE = 28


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
    @mark_slow
    def run_case(cluster):
        run_with_tenfold_load(cluster, test_function, **options)

    return run_case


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


def commit_group_offsets(cluster, group):
    """Returns {0} or {INVALID_COMMIT_OFFSET_SIZE}, or None if the commit must be repeated."""
    with contextlib.suppress(OSError):
        with wire.KafkaConnection(cluster.nodes[1], 30) as connection:
            node_id = connection.find_coordinator(group)
        if node_id is not None:
            with wire.KafkaConnection(cluster.nodes[node_id], 30) as connection:
                error_codes = connection.call_offset_commit(group, "auth", 4000)
            if error_codes in ({0}, {INVALID_COMMIT_OFFSET_SIZE}):
                return error_codes
    return None


def check_offsets_of_all_groups(cluster, load_factor):
    """The commits exceed the limit of all coordinators. A control run has a heap of 1 GiB."""
    cluster.heap_mb = 1024 if cluster.is_control else 256
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4000)
    group_count, results, deadline = 800 * load_factor, [], time.monotonic() + 300
    while len(results) < group_count and time.monotonic() < deadline:
        if error_codes := commit_group_offsets(cluster, f"group-{len(results)}"):
            results.append(error_codes)
        else:
            time.sleep(0.1)
    stored_count = results.count({0})
    log_event(f"stored_count={stored_count}")
    check_no_exit(cluster)
    check_equal(f"answered_count={len(results)}", f"answered_count={group_count}")
    # One call for all groups exhausts the heap of the client.
    result = JavaAdmin(cluster).try_command("count-offsets 800")
    check_no_exit(cluster)
    check_equal(result, str(stored_count * 4000))


def check_timestamp_lookups(cluster, load_factor):
    """The consumers exceed the connection limit of one address, which a control run raises."""
    if cluster.is_control:
        for node in map(cluster.get_node, (1, 2, 3)):
            node.flags["max-connections"] = 4000
    memory_limits.test_timestamp_lookups(cluster, load_factor)


test_offset_fetch_for_all_groups = create_case(check_offsets_of_all_groups)
test_many_users = create_case(memory_limits.test_many_users)
test_topics_after_many_grants = create_case(memory_limits.test_topics_after_many_grants)
test_unreadable_segments = create_sector_case(find_segment_sectors)
test_unreadable_inventory = create_sector_case(find_segment_and_inventory_sectors)
test_wal_header_in_record = create_case(restarts.test_wal_header_in_record)
# The stall includes the restart of all nodes.
test_replay_of_large_records = create_case(
    restarts.test_replay_of_large_records, max_stall_seconds=60
)
test_many_repairs = create_case(restarts.test_many_repairs)
test_open_file_limit = create_case(restarts.test_open_file_limit)
test_timestamp_lookups = create_case(check_timestamp_lookups)
test_waiting_fetches = create_case(memory_limits.test_waiting_fetches)
test_authorizer_cache = create_case(memory_limits.test_authorizer_cache)
test_unread_metadata = create_case(memory_limits.test_unread_metadata)
test_catch_up_in_many_groups = create_case(memory_limits.test_catch_up_in_many_groups)
test_large_creation = create_case(memory_limits.test_large_creation)
