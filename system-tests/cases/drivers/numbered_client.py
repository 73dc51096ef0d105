"""Arguments: MODE BOOTSTRAP TOPIC SETTINGS_JSON. mixed_clients.py describes input and output."""

import functools
import itertools
import json
import logging
import select
import sys

mode, bootstrap, topic, settings = *sys.argv[1:4], json.loads(sys.argv[4])


def print_line(*fields):
    sys.stdout.write(" ".join(map(str, fields)) + "\n")
    sys.stdout.flush()


def generate_numbers():
    for number in itertools.count():
        if select.select([sys.stdin], [], [], 0.005)[0]:
            return
        yield number


def produce_with_librdkafka():
    from confluent_kafka import Producer

    def report_delivery(error, message):
        number = int(message.value())
        print_line(*("unknown", number, error) if error else ("ok", number, message.offset()))

    producer = Producer({"bootstrap.servers": bootstrap} | settings)
    for number in generate_numbers():
        producer.produce(topic, str(number), str(number), number % 4, report_delivery)
        producer.poll(0)
    producer.flush(60)


def produce_with_python():
    from kafka import KafkaProducer

    producer = KafkaProducer(bootstrap_servers=bootstrap, **settings)
    for number in generate_numbers():
        future = producer.send(topic, b"%d" % number, b"%d" % number, partition=number % 4)
        future.add_callback(lambda result, number=number: print_line("ok", number, result.offset))
        future.add_errback(functools.partial(print_line, "unknown", number))
    producer.flush(60)


def consume_with_librdkafka():
    from confluent_kafka import Consumer

    defaults = {"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "earliest"}
    consumer = Consumer(defaults | settings)
    consumer.subscribe([topic])
    while True:
        for message in consumer.consume(500, 0.2):
            if message.error():
                print(message.error(), file=sys.stderr, flush=True)
            else:
                print_line("consumed", message.partition(), message.offset(), int(message.value()))


def consume_with_python():
    from kafka import KafkaConsumer

    logging.basicConfig(level=logging.INFO, format="%(created).1f %(name)s %(message)s")

    for record in KafkaConsumer(
        topic, bootstrap_servers=bootstrap, group_id=topic, auto_offset_reset="earliest"
    ):
        print_line("consumed", record.partition, record.offset, int(record.value))


globals()[mode]()
