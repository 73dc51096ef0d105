# A listing of consumer groups missed those of a node that had lost its link

**Found by** a model-made test on real processes. After a node had lost its link for 8 s, the Java client's `listGroups()` succeeded with 10 or 11 of 16 groups.

**Cause.** The other nodes answered before the election. TCP retransmitted the request to the returned node after its [handover of 2 s](incomplete-group-listing.md) had ended.

**Fix.** For the Java client, which removes duplicates, a node lists each partition that it has led in the last 60 s, the default timeout of that call.

**Cost.** Up to 16 calls to other nodes per listing in that time, and the listing waits while one of them fails. It needs format version 3.

**Limit.** Other clients keep the 2 s, [as after a restart](group-listing-across-restart.md). A Java client with a longer timeout can miss groups if its request is delayed for over 60 s.

**Tests.** `CommittedOffsetsTest.formerCoordinatorListsItsGroupsForOneMinuteIfDuplicatesAreAllowed` and the case `group_listings.listing_during_link_failure` failed before.

A model-made test of the fix showed its cost: with one failed link 8 s after a change of leader, no listing succeeded in 25 s
(`group_listings.listing_with_one_failed_link`). We kept the fix, because the earlier listing was wrong without an error.
