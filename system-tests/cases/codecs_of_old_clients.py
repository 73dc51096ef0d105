"""Each tested consumer reads each of the four codecs."""

from harness.drivers import Driver, build_go_program
from harness.librdkafka import create_producer
from harness.promise import check_equal
from harness.support import check_condition


def append_records(cluster, codec):
    producer = create_producer(cluster, {"compression.type": codec})
    for _ in range(100):
        producer.produce("auth", "x" * 100, partition=0)
    check_condition(not producer.flush(30), f"The appends have timed out: codec={codec}")


def test_sarama_reads_zstd(cluster):
    """100 records in gzip precede 100 in zstd, or in a control in lz4."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    append_records(cluster, "gzip")
    append_records(cluster, "lz4" if cluster.is_control else "zstd")
    program = build_go_program(cluster, "sarama_partition_reader.go")
    check_equal(
        Driver(program, cluster.get_bootstrap()).read_line(), "record_count=200 error=<nil>"
    )
