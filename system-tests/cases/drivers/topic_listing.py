"""Arguments: BOOTSTRAP. For each input line, prints what kafka-python lists."""

import sys

from kafka import KafkaConsumer

consumer = KafkaConsumer(bootstrap_servers=sys.argv[1].split(","))
for _ in sys.stdin:
    print(sorted(consumer.topics()), sorted(consumer.partitions_for_topic("auth")), flush=True)
