# Deleted records leave the WAL and the set-aside files

An idle node kept deleted and expired records in `wal/`: in the last file, which is never released, in recycled spare
files, and after the last batch of a reused file. Exports, surplus files and replaced logs were never deleted.

## The WAL

| Option | Result |
| --- | --- |
| Zero every recycled file | Not built: it doubles the writes of a busy node |
| Roll periodically | Not built: it writes although nothing was deleted |
| Purge after each deletion of segments, and after a start | Chosen (`WalPurger`) |

A purge replaces the old spare files, and then rolls with a padding record. An empty batch would not do: it shares its
sequence number with its successor, so damage to it would look like a torn end. A busy log gets three checkpoint
intervals to overwrite its spares by itself. The effect on latency under load was not measured.

## Set-aside files

They can be last copies. A start offset proves nothing, because a recovery can raise it, and neither does an absent
topic, because a recovered catalog can have lost it. So a file goes only if the node has seen its topic, and then sees
the deletion in the same generation of the catalog, or an age above the limit. Ages count from the first observation,
and are stored. Size limits do not apply. A replaced WAL goes once no set-aside manifest, surplus file or retained
segment is left. A set-aside manifest that was ahead of a recovery stays with its WAL, which mixes all topics.

The changed timing failed two scenarios. Over 40 seeds, their setups failed 7 and 11 times: a forwarded response
overtook a replayed one, and a retirement finished before its pause.
