# Revocations left a certificate valid, or barred another

**Found by** a model-made test of release 0.4.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `user delete` left a certificate valid that openssl had signed with `ca.key` in the preceding hour | Every certificate of that issuer counted as backdated by an hour | Only one whose validity is whole days plus that hour does |
| `tls revoke` of a file with two certificates left the second valid. A file with its key first was refused, also as `--tls-cert` | Only the first PEM block was read | `Certificates.parsePem` reads all certificates. An authority counts only in a file of its own |
| The revocation of an intermediate authority or of `ca.crt` had no effect | Only the first certificate of a chain was checked | The whole chain counts, with the intermediates that only `--tls-ca` has. A root is refused |
| After a replacement of the authority, the revoked numbers barred the new node certificates, and the next reconnection would have ended the quorum | A revocation had no issuer | It has. A node also keeps its old files if the new certificate is revoked |

## Options

- The first version skipped only the issuers of other certificates in the file. A model-made test gave it a client's file with a bundle of all authorities, which revoked that of the nodes and stopped the cluster. A node now also refuses the revocation of its own authority.
- An extension that marks backdated certificates would be absent from those of 0.4. A user that was created again, with a certificate of the following hour, would have been locked out by the upgrade. The length of the validity is a mark that they already have.
- The issuer's name alone is not enough, because a script that creates an authority twice gives it the same name. Its ID is a digest of the name and the authority key identifier, both of which the certificate has.
- Checking the chain against bare serial numbers would bar whole clusters: openssl's usual setup numbers the intermediate and the first holder alike. So a bare number, from 0.4 or `--serial`, applies only to holders, of every issuer.
- A new component of `Revocations` would be a required field of the admin API, or unknown to 0.4. The entry is `SERIAL@ISSUER_ID` in the existing list instead, which `AdminClient` accepts from format version 5 on.

**Cost.** One SHA-256 per certificate of a chain and connection, and a signature check for an intermediate in `--tls-ca`. `tls revoke` asks for the status first. Before `upgrade finish` it stores bare numbers, and refuses authorities.

**Tests.** `revocations.deleted_user_with_signed_request`, `.files_with_several_blocks`, `.revoked_intermediate_authority`, `.client_file_with_authority_bundle`, `.serial_numbers_of_replaced_authority`, `.reload_of_revoked_certificate`.
`.revocations_across_upgrade` checks that what 0.4 has revoked and issued keeps its effect.
