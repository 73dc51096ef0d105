# One failed link stopped the listing of consumer groups

**Found by** a model-made test of [an earlier fix](group-listing-after-link-failure.md), which caused it.

**Symptom.** The link from a former coordinator to its successor failed 8 s after the change. No `listGroups()` of the Java client succeeded in 25 s.

**Cause.** The former coordinator must list the partition for 60 s, and could ask only the new one for its groups.

**Fix.** If a leader does not answer in 2 s, a third node forwards the request. If that fails too, the listing fails, and the client's retry uses the next node.
No partition is ever omitted. Other clients get no forwarding, because it would outlast their handover of 2 s.

**Cost.** One new message in format version 3. In that time a listing takes 2 s for each unreachable leader, and a failing one 4 s instead of 2 s.

**Tests.** `CommittedOffsetsTest.formerCoordinatorListsItsGroupsWithoutLinkToItsSuccessor` and the case `group_listings.listing_with_one_failed_link` failed before.
