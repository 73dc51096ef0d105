# Restored copies and changed addresses

## The problem

A node trusted the addresses in its stored topology wherever it started. With real processes of bc162b8, three backups
were started at other ports with their own `--join` while node 1 of the original was stopped. Copies 2 and 3 were refused
as duplicates. Copy 1 announced itself to the stored addresses and became the original's node 1. Ten records produced to the
copy appeared in the original (210 records, expected 200), and the real node 1 was then refused.

A moved directory and a copied one have the same bytes. Only the operator knows which it is.

## Options

These were compared on paper. Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse a changed address without a flag | The operator of a restore must pass that flag too, and the copy then joins the original |
| Give the copy a new cluster ID | Every file carries the ID, the copies must agree on one, and they still dial the original and give its addresses to clients |
| Block the addresses of the stored topology | Fails open: backups differ in age, and the catalog's log or a peer supplies addresses that are not on the list |
| **Join again through `--join`; copies allow only addresses that have joined them** | Needs no flag, because `--join` already states the intent, and an address of the original has no way onto the list |

A node at a new address uses no stored address until a seed lets it join. If it is one of its own seeds, and all seeds
answer, and none is a member or at its recorded address, it starts an isolated cluster. The members of that cluster spread
their addresses by gossip, with one call per node and second. Other clusters send one more frame per join.

## Wrong guesses

- The first design ended the isolation when a seed turned out to be an ordinary member, to repair a mistaken `--join`.
  A test machine that is later reused by the original would then pull in copies whose logs have diverged. The isolation is
  now permanent, and the repair is to delete a file.
- Filtering peer messages is not enough: Metadata gave the copy's clients the original's brokers.
- The new address is recorded only after the check for a duplicate node ID. Otherwise a copy that was refused once would
  count as moved at its next start.

## Tests

Values are frames that copies sent to the original in 10 simulated seconds. All are 0 now.

| Fault | Test in `AddressChangeTest` | Before |
| --- | --- | --- |
| A restored cluster | `restoredClusterRunsWithoutContactingOriginal`, 40 seeds | 89 to 107 |
| One restored node | `restoredNodeNeitherContactsNorAdvertisesOriginal` | 115 |
| Its seeds are not running | `restoredNodeWaitsForItsSeeds` | 100 |
| It has no `--join` | `changedAddressWithoutSeedsIsRefused` | 100 |
| A copy of a copy | `copyOfRestoredClusterDoesNotContactIt` | 3 |
