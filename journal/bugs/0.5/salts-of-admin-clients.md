# A SCRAM challenge showed which users had a password from Kafka's API

**Found by** a model-made test of release 0.4.

**How it showed.** librdkafka sets a salt of 64 bytes, and the Java client about 26 characters. An unknown user always got 24 random bytes and 4,096 iterations.

**Cause.** The decoy had only the form that `flotilla user create` writes. The client sends the salted password, so the server cannot choose another salt.

**Fix.** `DecoyVerifiers` gives each unknown name one of the forms (iteration count, and length or base 36) that are stored for the mechanism.

**Options.** A fixed list of forms misses other iteration counts, and would change the decoys of every cluster at the upgrade, but no real salt. Imitating a stored user would change decoys with each new user.
Rendezvous hashing over the distinct forms changes none while all passwords have one form.

**Cost.** Two more HMACs per challenge, one for each further form, and a pass over the users after each change of the policy. When a form appears or disappears, some decoys change, which a client that has asked before can see.

**Test.** `decoy_salts.passwords_of_admin_clients`.
