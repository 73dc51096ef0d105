# A leader that reached no relay could not spread its routes

Found by a model-made reading of the code, and reproduced on real processes.

**Symptom.** A group elected a leader whose links to all members of the catalog were down. Nodes outside the group kept naming the former
leader, so a client found the new one only by asking a member of the group.

**Cause.** A leader published its routes only to the relays, and only a node without a relay polls the others.

**Fix.** A poll shows that its sender reaches no relay. A fellow member of one of its groups then polls it in return, at most once per second,
and publishes its routes. No message has changed.

**Not covered.** A group none of whose members reaches a relay.

**Cost.** While a node is cut off from the relays, each fellow member sends its routes to them once per second.

**Tests.** `DistributionTest.memberForwardsRoutesOfLeaderThatReachesNoRelay`, and the case `failed_links.leader_without_link_to_catalog`.
