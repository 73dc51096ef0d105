# Certificates end with their user, or by revocation

## The problem

A model-made review found that creating a deleted user's name again revived its certificate, that an operator certificate of that name kept
full control, and that a retired node's certificate opened the peer port until its expiry.

## Options

These were compared on paper. The last two were built.

| Option | Outcome |
| --- | --- |
| Accept only certificates that are younger than their user | Breaks `tls init --user` before `user create` |
| Revoke a node's certificate at its retirement | Nodes of one host share a certificate, and a retired node still forwards and can be reinstated |
| **A deletion revokes all certificates of that name that were issued until then** | Needs no list of certificates, which the cluster never sees being issued |
| **`tls revoke`, by serial number** | For nodes, leaked keys and operators without a user. Peer connections check it each second |

The issue time is the start of the validity, plus the hour by which Flotilla's own authority backdates it. It has whole seconds, so `tls issue` waits for the next one.
An issuer whose clock is ahead by more than a certificate's age defeats the rule; `tls revoke` needs no clock. A node whose users have expired keeps the revocations.

Clusters that were founded before format version 3 also get a random key for decoy salts. Others keep theirs, because a new key changes the decoys but not the
real salts, which tells them apart for a client that has asked before.

## Cost

Deleting the user `admin` revokes the operator certificate of that name, and only the authority's key issues another. Everything needs format version 4.
