# A sole voter was never replaced

Found by model-made tests on a974465: at replication factor 1, `node replace`, `node retire` and `rebalance` stayed at "leader would be demoted".

A leader never appended the change that demotes it. It transferred its leadership first, and a sole voter has nobody to transfer to.
Now a sole voter appends the joint change, after the same checks of the learner, and transfers once the final configuration has committed.
`LeaderState` had that path already, for a leader that finishes its predecessor's change.

During the change, both nodes are needed for a commit.

Tests: `JointConsensusTest.soleVoterReplacesItself` and the case `operations.replacement_of_single_voter`.
