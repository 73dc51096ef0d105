# A listing of consumer groups missed those of a node that had lost its link

**Found by** a model-made test on real processes. After a node had lost its link for 8 s, the Java client's `listGroups()` succeeded with 10 or 11 of 16 groups.

**Cause.** The other nodes answered before the election. TCP retransmitted the request to the returned node after its [handover of 2 s](incomplete-group-listing.md) had ended.

**Fix.** For the Java client, which removes duplicates, a node lists each partition that it has led in the last 60 s, the default timeout of that call.

**Cost.** Up to 16 calls to other nodes per listing in that time, and the listing waits while one of them fails. It needs format version 3.

**Limit.** Other clients keep the 2 s, [as after a restart](group-listing-across-restart.md). A Java client with a longer timeout can miss groups if its request is delayed for over 60 s.

**Tests.** `CommittedOffsetsTest.formerCoordinatorListsItsGroupsForOneMinuteIfDuplicatesAreAllowed` and the case `group_listings.listing_during_link_failure` failed before.

This fix at first [failed the listing while one link was down](group-listing-with-one-failed-link.md).
