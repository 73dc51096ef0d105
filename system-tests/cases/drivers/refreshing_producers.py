"""migration_faults.py describes the arguments and the output. NAME selects the library."""

import itertools
import os
import select
import sys

bootstrap, name, producer_count, tls_directory = sys.argv[1:]
ca_path, certificate_path, key_path = (
    f"{tls_directory}/{file_name}" for file_name in ("ca.crt", "app.crt", "app.key")
)


def print_result(value, result):
    os.write(1, f"{value} {result}\n".encode())


def get_refresh_ms(index):
    return 300_000 if index % 2 else 200


class LibrdkafkaProducer:
    def __init__(self, index):
        import confluent_kafka  # noqa: PLC0415

        settings = {
            "bootstrap.servers": bootstrap,
            "client.id": f"{name}{index}",
            "enable.idempotence": name == "librdkafka_idempotent",
            "linger.ms": 0,
            "log_level": 0,
            "socket.timeout.ms": 5000,
            "request.timeout.ms": 5000,
            "topic.metadata.refresh.interval.ms": get_refresh_ms(index),
            "metadata.max.age.ms": 900_000,
        }
        if tls_directory:
            settings |= {"security.protocol": "ssl", "ssl.ca.location": ca_path}
            settings |= {"ssl.certificate.location": certificate_path, "ssl.key.location": key_path}
        self.client = confluent_kafka.Producer(settings)

    def send_record(self, partition, value):
        def report_delivery(error, message):
            print_result(value, f"failed {error.name()}" if error else f"ok {message.offset()}")

        self.client.produce("auth", value, partition=partition, on_delivery=report_delivery)
        self.client.poll(0)


class KafkaPythonProducer:
    def __init__(self, index):
        import kafka  # noqa: PLC0415

        settings = {"retries": 1000 if name == "python_retrying" else 0}
        if tls_directory:
            settings |= {"security_protocol": "SSL", "ssl_cafile": ca_path}
            settings |= {"ssl_certfile": certificate_path, "ssl_keyfile": key_path}
        self.client = kafka.KafkaProducer(
            bootstrap_servers=bootstrap.split(","),
            client_id=f"{name}{index}",
            acks="all",
            request_timeout_ms=15_000,
            metadata_max_age_ms=get_refresh_ms(index),
            **settings,
        )

    def send_record(self, partition, value):
        future = self.client.send("auth", value.encode(), partition=partition)
        future.add_callback(lambda result: print_result(value, f"ok {result.offset}"))
        future.add_errback(lambda error: print_result(value, f"failed {type(error).__name__}"))


producer_type = KafkaPythonProducer if name.startswith("python") else LibrdkafkaProducer
producers = [producer_type(index) for index in range(int(producer_count))]
for number in itertools.count():
    index = number // 8 % (len(producers) if number // 4 % 2 else 2)
    producers[index].send_record(number % 4, f"{name}{index} {number}")
    if select.select([sys.stdin], [], [], 0.004)[0]:
        break
for producer in producers:
    producer.client.flush(60)
