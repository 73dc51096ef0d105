# Bugs examined for release 0.4

- [A node with an empty disk stopped librdkafka permanently](metadata-without-brokers.md)
- [A node did not start from files of both sides of a rollback](mixed-directory-copy.md)
- [Sarama failed records while its metadata node was cut off](sarama-at-cut-off-node.md)
