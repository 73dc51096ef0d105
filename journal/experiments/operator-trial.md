# An operator's trial

A model that had not written Flotilla installed and operated it from the manual alone. No person
took part. It used the release archive without a JDK, and nine `flotilla server` processes on
loopback under 300 appends/s. `packaging/operator-trial` repeats the procedures and the mistakes.

## Results

The first complete run took 62 s of load: a grow from 3 to 6 nodes, a disk replacement, a restart of
every node, the retirement of the three original nodes and a shrink. All 18,624 appends were
acknowledged and verified, and the slowest took 77 ms on a busy machine.

A later run added a disk replacement on a node whose `join` names only retired nodes, which works.

Maintenance on two members of a group, retiring too many nodes, and a second process with a live
node's ID or data directory were each refused with the remedy. The security guide's first steps and
`bin/flotilla demo` in a fresh clone were tried once by hand, and worked.

## What went wrong

| Finding | Change |
| --- | --- |
| With `FLOTILLA_JAVA_OPTIONS=-Xmx256m`, `bench` did not start: the launcher's `SoftMaxHeapSize` exceeded the heap | The launcher omits its heap sizes below `-Xmx768m` |
| `status` counted retired nodes: "9 nodes, 1 groups" after the shrink to 3 | It counts the others, and `status` and `init` write "1 group" |
| `server --check-config` printed a Java record on one line, with `null` for defaults | It prints a table with the keys of the configuration file |
| An append without an ACL said only `TOPIC_AUTHORIZATION_FAILED`, although a read named the remedy | Both name `flotilla acl grant` |
| The manual did not say to wait for new nodes before `resize`, or to give a new disk to the node's user | Added to the procedures |
| The installation did not install the certificates, whose keys only their creator can read, or set `FLOTILLA_BOOTSTRAP` | Added |
| The security guide used the installation's state directory as its data directory, and ended before the first append, which the operator's certificate may not make | It uses the same paths, and ends with an append and a read |

## Left as it is

A second `init` is not an error: it changes nothing, names `flotilla resize` and exits with 0, so
that a script can retry it. The systemd unit and the commands that need root were read, not run.
