"""A restore returns no deleted key, and a backup copies only what the cleaner makes necessary."""

from cases.mirrors import mirror_once
from harness.apache_kafka import ApacheKafka
from harness.backups import create_backup, get_target, replace_cluster, restore_backup
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, wait_until


def create_compacted_topic(cluster):
    cluster.initialize(1, 1)
    settings = "--setting max.compaction.lag.ms=1 --setting delete.retention.ms=1000"
    cluster.run_command(f"topic create auth --cleanup-policy compact {settings}")


def append_batches(cluster, *batches):
    """Each batch is a dictionary of values by key."""
    producer = create_producer(cluster, {"linger.ms": 1000})
    producer.list_topics("auth", 30)
    for batch in batches:
        for key, value in batch.items():
            producer.produce("auth", value, key, 0)
        check_condition(producer.flush(30) == 0, f"An append has failed: batch={batch}")


def read_values(cluster):
    messages = read_partitions(cluster, "auth", [0], 30)
    return {message.key(): message.value() for message in messages if not message.error()}


def delete_first_key(cluster):
    """Returns when the cleaner has removed the value of key a and its tombstone."""
    append_batches(cluster, {"a": None}, {"c": "1"})
    wait_until("the tombstone is removed", lambda: b"a" not in read_values(cluster), 120, 1)


def check_restored_values(cluster):
    expected = read_values(cluster)
    result = cluster.try_command(f"backup {get_target(cluster)}")
    check_promise(result.returncode == 0, "a further backup", result.stderr)
    replace_cluster(cluster, 1, 1)
    restore_backup(cluster)
    check_equal(read_values(cluster), expected)


@mark_slow
def test_tombstone_beside_resume_gap(cluster):
    """The tombstone is the first record after the gap of a restore. A control run has no gap."""
    create_compacted_topic(cluster)
    append_batches(cluster, {"a": "1"}, {"b": "1"})
    create_backup(cluster)
    if not cluster.is_control:
        cluster.run_command("topic delete auth --yes")
        restore_backup(cluster)
        cluster.run_command("partition resume --all")
        create_backup(cluster)
    delete_first_key(cluster)
    check_restored_values(cluster)


def check_policy_change(cluster, *batches):
    create_compacted_topic(cluster)
    append_batches(cluster, *batches)
    create_backup(cluster)
    delete_first_key(cluster)
    if not cluster.is_control:
        cluster.run_command("topic alter auth --cleanup-policy delete --yes")
    check_restored_values(cluster)


@mark_slow
def test_tombstone_before_policy_change(cluster):
    check_policy_change(cluster, {"a": "1"}, {"b": "1"})


@mark_slow
def test_cleaned_last_batch_before_policy_change(cluster):
    """The cleaner rewrites the last saved batch, so the backup reports a rollback."""
    check_policy_change(cluster, {"a": "1", "b": "1"})


def append_keys(producer, partition, keys, value):
    for key in keys:
        producer.produce("auth", value, str(key), partition)
    check_condition(producer.flush(30) == 0, f"Appends have failed: partition={partition}")


def test_backups_of_transactional_topic(cluster):
    """Nothing is cleaned. In a control run the producer has no transactions, so no markers."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", 1, {"cleanup.policy": "compact"})
    append_keys(create_producer(kafka), 0, range(10_000), "x" * 1000)
    producer = create_producer(kafka, {} if cluster.is_control else {"transactional.id": "first"})
    if not cluster.is_control:
        producer.init_transactions(60)
    copied_sizes = []
    for key in range(10_000, 10_004):
        if not cluster.is_control:
            producer.begin_transaction()
        append_keys(producer, 0, [key], "x")
        if not cluster.is_control:
            producer.commit_transaction(30)
        mirror_once(kafka, cluster)
        copied_sizes.append(create_backup(cluster)["bytes_copied"])
    check_promise(max(copied_sizes[1:]) < 1000, "one record after the first backup", copied_sizes)
