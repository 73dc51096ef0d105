"""Arguments: BOOTSTRAP FIRST_PARTITIONS. Needs kafka-python 2.0.2.

Reads one record of each of FIRST_PARTITIONS of auth, and gives up all but partition 0. After a line
of standard input with an offset, it reads partition 1 from there for 5 s, and prints the count.
"""

import sys
import time

import kafka

consumer = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1].split(","))
for index in map(int, sys.argv[2].split(",")):
    consumer.assign([kafka.TopicPartition("auth", index)])
    consumer.seek_to_beginning()
    while not consumer.poll(1000, max_records=1):
        pass
consumer.assign([kafka.TopicPartition("auth", 0)])
print("ready", flush=True)
offset = int(input())
partition = kafka.TopicPartition("auth", 1)
consumer.assign([partition])
consumer.seek(partition, offset)
record_count, deadline = 0, time.monotonic() + 5
while time.monotonic() < deadline:
    record_count += len(consumer.poll(200).get(partition, []))
print(f"{record_count=} position={consumer.position(partition)}")
