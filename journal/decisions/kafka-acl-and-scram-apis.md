# Kafka's ACL and SCRAM APIs over users and grants

**Problem.** Provisioning scripts for Kafka create users and ACLs through its admin API, so a migration had to enter them again by hand.
Kafka has eight operations on a topic, denials and hosts. Flotilla had four permissions, and only allows.

| Question | Options | Choice |
| --- | --- | --- |
| `kafka-acls.sh --producer` grants `Create` | As `manage`, which would let every producer delete its topics; refuse it, which fails the most common command; a new permission | The permission `create`, which `manage` implies |
| `Delete`, `Alter` or `AlterConfigs` alone | As `manage`; three more permissions; refuse | Refused, unless the request grants all of `manage`. No ACL gives more than it names, except that `describe` is implied |
| Removal of one operation of `manage` | Refuse; remove all of it | Remove all, and report each removed binding. A refused revocation would leave access |
| `All` | Store it; derive it | Derived. `Read` that was granted beside `All` is not listed, and ends with it |
| One mechanism's password changes | Read the user and send `SetPassword`; one new change | `EditUsers`, applied in the catalog's log. With a read first, two concurrent requests could restore a former password |

**Found by its test.** A grant of all four operations stored `create` beside `manage`, and the removal of `Delete` left `create`. Both are now one listed ACL.

**Found in a later review.** Filters were compared only with the listed form. So the removal of `Write` from a user with all permissions, and that of
`DescribeConfigs`, succeeded without a match and left the access. A filter now also finds each permission of `All`. Kafka would keep an ACL that was granted as `All`,
but the grants do not record that, so it loses the permission too, and the response reports it.

**Cost.** A listing needs the catalog, and fails without it instead of answering from an old copy. One invalid user name fails all entries of its request.
A cluster without TLS answers `SECURITY_DISABLED`, as Kafka does without an authorizer.
