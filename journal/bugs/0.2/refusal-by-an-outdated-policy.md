# A restarted node refused a valid user

**Found by** a model-made test of the clients. A user and its grant were created while one node was stopped. A Java producer that reached
that node right after its start failed permanently, with `SaslAuthenticationException` or `TopicAuthorizationException`.

**Cause.** A node starts with the policy on its disk, and gave final refusals before it had heard from any peer.

**Fix.** While `ClusterView.isRecent` is false, the Kafka port closes the connection in place of a refusal or a denial, and the client retries.
Whatever the old policy allows still works.

**Cost.** A client with a wrong password gets no reason from a node that has just started or is cut off from all others. The admin port has
[its own rule](admin-refusal-by-an-outdated-policy.md).

**Test.** `AuthorizationTest.nodeWithoutRecentPolicyDisconnectsInsteadOfRefusing`; all three cases get a response without the fix.
