"""Arguments: BOOTSTRAP SETTINGS_JSON. Needs kafka-python 2.0.2.

Appends ascending numbers to auth:0 until standard input ends, and prints the result of each.
"""

import itertools
import json
import select
import sys

import kafka

settings = json.loads(sys.argv[2])
if "api_version" in settings:
    settings["api_version"] = tuple(settings["api_version"])
producer = kafka.KafkaProducer(bootstrap_servers=sys.argv[1].split(","), acks="all", **settings)
futures = []
for number in itertools.count():
    futures.append(producer.send("auth", b"%d" % number, partition=0))
    if select.select([sys.stdin], [], [], 0.002)[0]:
        break
producer.flush(30)
for future in futures:
    print("ok" if future.succeeded() else type(future.exception).__name__)
