"""Apache Kafka brokers in the namespace of a case's clients. The first one is the controller."""

import contextlib
import os
import shutil
import signal
import subprocess

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from harness.drivers import JAVA_OPTIONS
from harness.support import wait_until

HOST = "127.0.0.1"
FIRST_PORT = 19091
CONTROLLER_PORT = 19090
CLUSTER_ID = "ZmxvdGlsbGEtbWlycm9yLQ"


class ApacheKafka:
    def __init__(self, cluster, settings=None):
        self.directory = cluster.directory / "kafka"
        self.directory.mkdir()
        self._settings = settings or {}
        self._processes = {}
        cluster.before_kill.callback(lambda: self.kill_brokers(list(self._processes)))
        self.start_broker(1)
        self.admin = AdminClient({"bootstrap.servers": self.get_bootstrap(), "log_level": 0})
        self.wait_for_brokers()

    def get_bootstrap(self, _node_ids=None):
        return f"{HOST}:{FIRST_PORT}"

    def start_broker(self, broker_id):
        listener = f"PLAINTEXT://{HOST}:{FIRST_PORT + broker_id - 1}"
        controller = f",CONTROLLER://{HOST}:{CONTROLLER_PORT}" if broker_id == 1 else ""
        settings = {
            "node.id": broker_id,
            "process.roles": "broker,controller" if controller else "broker",
            "controller.quorum.voters": f"1@{HOST}:{CONTROLLER_PORT}",
            "controller.listener.names": "CONTROLLER",
            "listeners": listener + controller,
            "advertised.listeners": listener,
            "log.dirs": self.directory / str(broker_id),
            "group.initial.rebalance.delay.ms": 0,
            "offsets.topic.num.partitions": 2,
            "offsets.topic.replication.factor": 1,
            "transaction.state.log.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
            "log.cleaner.backoff.ms": 200,
            "log.cleaner.dedupe.buffer.size": 4 << 20,
        } | self._settings
        path = self.directory / f"{broker_id}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        java = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS, "-Xmx400m"]
        java.append(f"--class-path={os.environ['BROKER_CLASS_PATH']}")
        with (self.directory / f"{broker_id}.log").open("a") as log:
            arguments = ["format", "--ignore-formatted", f"--cluster-id={CLUSTER_ID}", "-c", path]
            command = [*java, "kafka.tools.StorageTool", *arguments]
            subprocess.run(command, stdout=log, stderr=log, check=True)
            command = [*java, "kafka.Kafka", path]
            self._processes[broker_id] = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_for_brokers(self):
        def count_brokers():
            try:
                return len(self.admin.list_topics(timeout=2).brokers)
            except KafkaException:
                return 0

        wait_until("Kafka lists its brokers", lambda: count_brokers() == len(self._processes), 120)

    def kill_brokers(self, broker_ids):
        for broker_id in broker_ids:
            process = self._processes.pop(broker_id)
            process.kill()
            process.wait()

    @contextlib.contextmanager
    def pause_broker(self, broker_id):
        self._processes[broker_id].send_signal(signal.SIGSTOP)
        yield
        self._processes[broker_id].send_signal(signal.SIGCONT)

    def erase_partition(self, broker_id, topic, index):
        """The broker must be stopped. It creates the partition again, with the same topic ID."""
        shutil.rmtree(self.directory / str(broker_id) / f"{topic}-{index}")

    def create_topic(self, name, partition_count=1, settings=None):
        topic = NewTopic(name, partition_count, 1, config=settings or {})
        self.admin.create_topics([topic])[name].result()

    def run_tool(self, main_class, *arguments):
        command = [f"{os.environ['JAVA_HOME']}/bin/java", *JAVA_OPTIONS]
        command += [f"--class-path={os.environ['KAFKA_CLASS_PATH']}", main_class]
        command += ["--bootstrap-server", self.get_bootstrap(), *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout
