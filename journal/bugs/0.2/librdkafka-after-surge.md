# librdkafka with the documented settings never recovered from a surge

**Found by** a model-made test of stock clients, with links of 100 Mbit/s.

**Symptom.** From 40 to 60 s after a surge of 10 s, none of 1,250 appends/s was acknowledged. At its defaults librdkafka recovered.

**Cause.** The manual recommended `socket.timeout.ms=1000` alone. librdkafka then gives up after 1 s, but its requests state a timeout of 30 s, so the
[early refusal](recovery-after-surge.md) never applied.

**Fix.** The recommended settings include `request.timeout.ms=1000`. No code has changed, so a producer that keeps the former settings is still affected.

**Not built.** A node could infer the timeout from connections that close with open requests. It would have to apply that guess to all clients of the group,
since the retry comes on a new connection, and one killed client would cause refusals for the others.

**Test.** `congested_clients.librdkafka_after_surge`.
