"""Runs Kafka's own command line tools, unchanged, and checks their output."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from compatibility.support import (
    get_java_command,
    run_command,
    start_cluster,
)
from harness.promise import mark_ci
from harness.support import check_condition, log_event, print_report

# The main class of each of Kafka's scripts.
TOOL_CLASSES = {
    "topics": "TopicCommand",
    "configs": "ConfigCommand",
    "console-producer": "ConsoleProducer",
    "console-consumer": "consumer.ConsoleConsumer",
    "consumer-groups": "consumer.group.ConsumerGroupCommand",
    "get-offsets": "GetOffsetShell",
    "producer-perf-test": "ProducerPerformance",
    "consumer-perf-test": "ConsumerPerformance",
}


class Tools:
    def __init__(self, bootstrap_servers):
        self._bootstrap_servers = bootstrap_servers
        self.checked_commands = []

    def check_output(self, command_line, expected_pattern, input_text=""):
        """Most tools exit with 0 after an error, so the output must match expected_pattern."""
        log_event(f"kafka-{command_line}")
        tool, *arguments = command_line.split()
        command = get_java_command(
            os.environ["KAFKA_CLASS_PATH"], f"org.apache.kafka.tools.{TOOL_CLASSES[tool]}"
        )
        output = run_command(
            [*command, "--bootstrap-server", self._bootstrap_servers, *arguments], input_text
        )
        check_condition(
            re.search(expected_pattern, output, re.DOTALL),
            f"Unexpected output of kafka-{command_line}: expected={expected_pattern!r}"
            f" actual={output!r}",
        )
        self.checked_commands.append(f"kafka-{command_line}")


def check_topic_tool(tools):
    tools.check_output("topics --create --topic fees --partitions 3", "Created topic fees")
    tools.check_output("topics --list", r"\bfees\b")
    tools.check_output(
        "topics --describe --topic fees",
        r"PartitionCount: 3\s+ReplicationFactor: 3.*Partition: 2\s+Leader: \d",
    )
    tools.check_output("topics --alter --topic fees --partitions 5", r"\A\Z")
    tools.check_output(
        "configs --alter --topic fees --add-config retention.ms=86400000",
        "Completed updating config",
    )
    tools.check_output(
        "topics --describe --topic fees", r"PartitionCount: 5\s.*retention.ms=86400000"
    )
    tools.check_output("topics --delete --topic fees", r"\A\Z")
    tools.check_output("topics --list", r"\A(?!.*\bfees\b)")


def check_console_and_group_tools(tools):
    consume = "console-consumer --topic auth --group settlement --from-beginning --max-messages"
    groups = "consumer-groups --group settlement"
    tools.check_output("topics --create --topic auth --partitions 1", "Created topic auth")
    tools.check_output("console-producer --topic auth", r"\A[>\s]*\Z", "a\nb\nc\nd\ne\n")
    tools.check_output("get-offsets --topic auth", r"\Aauth:0:5\n\Z")
    tools.check_output("get-offsets --topic auth --time earliest", r"\Aauth:0:0\n\Z")
    tools.check_output("get-offsets --topic auth --time 1000", r"\Aauth:0:0\n\Z")
    tools.check_output(f"{consume} 3", r"\Aa\nb\nc\n\Z")
    tools.check_output("consumer-groups --list", r"\bsettlement\b")
    # The columns are the partition, the committed offset, the end offset and the lag.
    tools.check_output(f"{groups} --describe", r"settlement\s+auth\s+0\s+3\s+5\s+2\s")
    tools.check_output(f"{consume} 2", r"\Ad\ne\n\Z")
    tools.check_output(
        f"{groups} --reset-offsets --topic auth --to-offset 1 --execute",
        r"settlement\s+auth\s+0\s+1\s",
    )
    tools.check_output(f"{consume} 1", r"\Ab\n\Z")
    tools.check_output(f"{groups} --delete-offsets --topic auth", r"auth\s+0\s+Successful")
    tools.check_output(f"{groups} --delete", "was successful")


def check_performance_tools(tools):
    tools.check_output("topics --create --topic load --partitions 4", "Created topic load")
    tools.check_output(
        "producer-perf-test --topic load --num-records 4000 --record-size 200 --throughput 2000",
        r"\b4000 records sent",
    )
    # The fifth column of the result is the record count.
    tools.check_output(
        "consumer-perf-test --topic load --num-records 4000 --timeout 120000",
        r"\n(?:[^,\n]+, ){4}4000, ",
    )


@mark_ci
def test_tools(directory):
    checks = [check_topic_tool, check_console_and_group_tools, check_performance_tools]
    with start_cluster(directory, node_count=3, group_count=2) as cluster:
        tools = Tools(cluster.bootstrap_servers)
        with ThreadPoolExecutor(len(checks)) as executor:
            list(executor.map(lambda check: check(tools), checks))
        print_report({"checked_commands": sorted(tools.checked_commands)})
