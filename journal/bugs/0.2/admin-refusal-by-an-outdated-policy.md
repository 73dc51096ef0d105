# The admin port of a restarted node refused a new user

**Found by** a model-made review of [the same fix for the Kafka port](refusal-by-an-outdated-policy.md), and reproduced on real processes.

**Symptom.** A user that was created while a node was stopped got status 401 from it after its start. The CLI takes that as final, and tries no other node.

**Cause.** The node judged by the copy of the users on its disk.

**Fix.** While that copy is not recent, a refused password, certificate or role gets status 503 with the reason, and the CLI tries the other nodes.
The refusal is audited as before. Whatever the old copy allows still works, and a request without credentials still gets 401.

**Cost.** With a wrong password and only such a node, the CLI repeats its request until its timeout.

**Tests.** `AdminAccessTest.unknownUserIsRefusedFinallyOnlyByRecentPolicy`, and the case `security.new_user_at_restarted_node`.
