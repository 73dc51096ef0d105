# MirrorMaker 2 lost records, or stopped, because of reported settings

**Found by** a model-made test of release 0.4 with MirrorMaker 2 and Apache Kafka 4.4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The copy on Kafka of a topic with `retention.ms=-1` got 7 days, and Kafka deleted its records | -1 was reported as a default, which MirrorMaker omits | Both limits are always reported as set on the topic |
| One protected topic stopped the copy of all topics to Kafka | Kafka refused the setting `deletion.protection` | It is reported as read-only, which MirrorMaker skips |
| MirrorMaker removed the protection of its target | It deletes each setting that the source reports as a default | The same |
| One topic with `max.message.bytes` of 2 MiB stopped the copy of all topics from Kafka | CreateTopics refused the value | Kafka's API lowers it to the maximum |

| Option | Why not |
| --- | --- |
| Store whether -1 was given | A topic without any limit keeps everything here, and its copy would still expire |
| Store the higher `max.message.bytes`, and enforce the lower | A node of 0.4 would enforce the stored one during an upgrade, and DescribeConfigs would report a limit that does not hold |

**Cost.** A tool that compares a topic's explicit settings with a file sees two more. `remote.storage.enable=true` is still refused.

**Tests.** `TopicSettingsTest.copyOfReportedSettingsKeepsAllRecordsAndOmitsProtection`, and the four cases of `mirror_maker`.
