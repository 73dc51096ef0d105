# Producer state: 64-byte rows, copied on write

**Problem.** With 5,000 producers on each of 100 partitions a replica has 500,000 entries. They are read and written on
every append, captured at every checkpoint, and handed over in a move, all on the node thread.

**Layout.** As objects (a map node, an entry and five batch records) an entry would take some 250 bytes and a
checkpoint would walk millions of them. A row of eight longs holds everything, because consecutive batches share
their sequence boundaries (only the last sequence and five counts are needed) and 40 bits of an offset suffice next to
the partition's end offset. One append touches the index slot and one row.

**Capture.** Encoding 32 MB on the node thread would stall appends. A capture only marks each partition's array as
shared, and the first write after it copies that one array. The encoding runs on an I/O thread.

**Handoff.** The seal carries the rows whose newest batch is at or after the offset of the `Prepare`. No change
tracking is needed. The destination keeps the *first* base of a move and names its offset in the response; keeping the
newest would let a delayed `Prepare` replace the base that a committed seal refers to.

**Expiry.** My first version took the maximum of the leaders' wall clocks as log time. One leader with a clock a day
ahead would have expired every producer at once, and a retried first batch would then be stored twice. Now an entry
advances the clock by at most 10 s. A full table (65,536 rows) evicts only rows that have been idle for 15 minutes and
otherwise refuses new producers with a retriable error, since evicting a live producer risks a duplicate.

**A limit that remains.** An unknown producer with sequence 0 is accepted even if its ID is below the highest expired
one. A long-lived producer's first write to a partition looks the same, and stock clients answer a refusal by sending
sequence 0 again under a new epoch, forever.

**Restarting clients.** With expiry only after 24 hours or in a full table, 5,000 clients that restart every two hours
would fill every partition's table: 400 MB for 100 partitions, before the copies of a capture (calculated, not run).
Above 8,192 rows the least recent producers now expire as soon as they have been idle for 15 minutes, which a full
table already allowed. Only the excess expires, so a live producer that rarely writes to a partition usually keeps its row.
