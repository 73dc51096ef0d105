"""Arguments: BOOTSTRAP CLIENT. For each line, deletes auth or sets its retention.ms, and prints
"ok" or the error. The line "list" only lists the topics."""

import sys

import kafka
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, ConfigResource


def call_librdkafka(admin, line):
    if line == "list":
        admin.list_topics(timeout=30)
    elif line == "delete":
        admin.delete_topics(["auth"])["auth"].result()
    else:
        resource = ConfigResource("topic", "auth", set_config={"retention.ms": line})
        admin.alter_configs([resource])[resource].result()


def call_kafka_python(admin, line):
    if line == "list":
        admin.list_topics()
    else:
        admin.delete_topics(["auth"])


if sys.argv[2] == "librdkafka":
    client, call_client = AdminClient({"bootstrap.servers": sys.argv[1]}), call_librdkafka
else:
    client, call_client = kafka.KafkaAdminClient(bootstrap_servers=sys.argv[1]), call_kafka_python
for input_line in sys.stdin:
    try:
        call_client(client, input_line.strip())
        print("ok", flush=True)
    except (kafka.errors.KafkaError, KafkaException) as error:
        print(f"error {error}", flush=True)
