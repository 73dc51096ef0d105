"""Arguments: BOOTSTRAP. Needs kafka-python 2.0.2.

Appends 10 records/s to auth:0, and prints the value of each acknowledged one.
"""

import itertools
import sys
import time

import kafka

producer = kafka.KafkaProducer(bootstrap_servers=sys.argv[1].split(","), acks="all", retries=1000)
for number in itertools.count():
    producer.send("auth", b"%d" % number, partition=0).get()
    print(number, flush=True)
    time.sleep(0.1)
