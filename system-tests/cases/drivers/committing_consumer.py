"""Arguments: BOOTSTRAP librdkafka|kafka-python LAST_VALUE.

Consumes auth until LAST_VALUE, prints the record count, and commits after an input line.
"""

import sys

import confluent_kafka
import kafka

bootstrap, client, last_value = sys.argv[1], sys.argv[2], sys.argv[3].encode()
settings = {
    "bootstrap.servers": bootstrap,
    "group.id": client,
    "enable.auto.commit": False,
    "auto.offset.reset": "earliest",
}
if client == "librdkafka":
    consumer = confluent_kafka.Consumer(settings)
    consumer.subscribe(["auth"])
    messages = []
    while not messages or messages[-1].value() != last_value:
        messages += [message for message in consumer.consume(500, 0.2) if not message.error()]
    print(len(messages), flush=True)
    input()
    consumer.commit(messages[-1], asynchronous=False)
else:
    options = {name.replace(".", "_"): value for name, value in settings.items()}
    consumer = kafka.KafkaConsumer("auth", **options)
    counts = (count for count, record in enumerate(consumer, 1) if record.value == last_value)
    print(next(counts), flush=True)
    input()
    consumer.commit()
consumer.close()
