"""Arguments: BOOTSTRAP PREFIX PARTITION_COUNT. proxied_clients.py describes the output."""

import functools
import itertools
import random
import sys
import threading
import time

from confluent_kafka import OFFSET_INVALID, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

bootstrap, prefix, partition_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
FAILOVER_SETTINGS = {
    "linger.ms": 0,
    "retry.backoff.ms": 10,
    "topic.metadata.refresh.fast.interval.ms": 10,
    "reconnect.backoff.ms": 10,
    "reconnect.backoff.max.ms": 100,
    "socket.timeout.ms": 1000,
    "request.timeout.ms": 1000,
    "socket.connection.setup.timeout.ms": 1000,
}
PROFILES = {
    "default": {},
    "failover": FAILOVER_SETTINGS,
    "refreshing": FAILOVER_SETTINGS | {"topic.metadata.refresh.interval.ms": 1000},
    "default_refreshing": {"topic.metadata.refresh.interval.ms": 1000},
}
stop_requested = threading.Event()
end_offsets = [0] * partition_count


def get_millis():
    return int(time.time() * 1000)


def print_result(kind, value, partition, start_millis, detail):
    sys.stdout.write(f"{kind} {value} {partition} {start_millis} {get_millis()} {detail}\n")
    sys.stdout.flush()


def report_delivery(partition, start_millis, error, message):
    offset = -1 if message.offset() is None else message.offset()
    kind, detail = ("error", error) if error else ("ok", offset)
    if not error:
        end_offsets[partition] = max(end_offsets[partition], offset + 1)
    print_result(kind, message.value().decode(), partition, start_millis, detail)


def run_producers(name, settings):
    settings = settings | {"bootstrap.servers": bootstrap, "enable.idempotence": True}
    for instance in itertools.count():
        source = f"{name}.{instance}"
        producer = Producer(settings | {"client.id": source})
        for number in range(60) if name.endswith("transient") else itertools.count():
            if stop_requested.is_set():
                break
            partition = random.randrange(partition_count)
            callback = functools.partial(report_delivery, partition, get_millis())
            try:
                producer.produce("auth", f"{source}:{number}", None, partition, callback)
                interval_seconds = random.random() * 1.5 if name.endswith("sparse") else 0.03
                deadline = time.monotonic() + interval_seconds
                while (remaining_seconds := deadline - time.monotonic()) > 0.001:
                    producer.poll(remaining_seconds)
            except (KafkaException, SystemError) as error:
                print_result("fatal", f"{source}:{number}", partition, get_millis(), error)
                break
        if unsent_count := producer.flush(90):
            print_result("unflushed", f"{source}:0", 0, get_millis(), unsent_count)
        if stop_requested.is_set():
            return


def query_end_offsets(name, is_idempotent):
    """An application can give its admin client the settings of its producer."""
    admin = AdminClient({"bootstrap.servers": bootstrap, "enable.idempotence": is_idempotent})
    while not stop_requested.wait(0.2):
        partition, start_millis = random.randrange(partition_count), get_millis()
        expected_offset = end_offsets[partition]
        request = {TopicPartition("auth", partition): OffsetSpec.latest()}
        try:
            (future,) = admin.list_offsets(request, request_timeout=10).values()
            offset = future.result().offset
            kind, detail = "query" if offset >= expected_offset else "stale_query", offset
            # librdkafka reports a timeout or a disconnection as a result without an offset.
            kind = "failed_query" if offset == OFFSET_INVALID else kind
        except KafkaException as error:
            kind, detail = "failed_query", error.args[0].name()
        print_result(kind, f"{name}.0:0", partition, start_millis, detail)


threads = [
    threading.Thread(target=run_producers, args=(f"{prefix}-{profile}-{pace}", settings))
    for profile, settings in PROFILES.items()
    for pace in ("steady", "sparse", "transient")
] + [
    threading.Thread(target=query_end_offsets, args=(f"admin-idempotent_{value}", value))
    for value in (False, True)
]
for thread in threads:
    thread.start()
sys.stdin.readline()
stop_requested.set()
for thread in threads:
    thread.join()
