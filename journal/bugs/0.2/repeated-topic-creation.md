# The retry of a creation recreated a deleted topic

Known from a model-made review of [recreated topics](../../decisions/recreated-topics.md), where it was left open.

A creation was recognized as a retry only while its topic existed. After a deletion, the same `request_id` created a new, empty topic, so
one request took effect twice. [Fences](late-admin-requests.md) stop a late duplicate, but not a retry whose sender still waits.

The upper half of a topic's ID derives from the request. The catalog now keeps it for the last 10,000 deleted topics, and refuses the
retry with that reason. Answering with success, as the first attempt did, would mislead a script that reuses one `request_id` on purpose.

**Cost.** Such a script needs a new `request_id` for each creation. A snapshot of the catalog grows by up to 80 KB. The list is part of format
version 3, so deletions before `upgrade finish` are not in it.

Test: `TopicTest.retryOfCreationDoesNotRecreateDeletedTopic`.
