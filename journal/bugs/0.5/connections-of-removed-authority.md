# Connections outlived their authority, and three removals remain incomplete

**Found by** a model-made review of release 0.4.

**How it showed.** After an authority was removed from `--tls-ca`, its open connections kept their access until the node restarted, because a chain was verified only in the handshake.

**Fix.** The timer that checks a connection's expiry follows the signatures of its chain again when an authority has been removed.

**Cost.** That timer runs every 10 s instead of 60 s for a client with a certificate. A removal takes one signature check per such connection.

**Test.** `revocations.connection_of_removed_authority`.

## Not fixed

These options were examined on paper.

| Issue | Option | Why not |
| --- | --- | --- |
| `user delete` misses a certificate whose issuer's clock was ahead | Refuse a deleted name until it is created again | That certificate equals one that was issued after the deletion. An operator needs no user, so one who has deleted the user `admin` and issued a new certificate, as 0.4 allows, would be locked out by the upgrade |
| A restart renews the 30 s of a lone node, which also accepts a revoked operator certificate | Store the expiry, and let certificates expire too | That node cannot tell itself from the last survivor, which an operator must be able to recover. Its changes no longer pass the catalog's leader |
| A recovery of the catalog undoes a removal that the survivor has missed | Disable all users until the operator confirms them | It would stop every client after each such recovery. The removal has now failed visibly, unless the survivor's disk was restored, and the recovery's plan lists the users |
