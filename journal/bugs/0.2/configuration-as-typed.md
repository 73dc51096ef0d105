# A comment or a no-break space became part of a setting

**Found** by a model-made test of the operator's tools, as four small bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `data-directory=/srv/d# main disk` and `/srv/d ; main disk` were valid, and named another directory | Only a `#` after a space counted as a comment | So do a `;` after a space, and a `#` that is followed by a space anywhere. `/disk#1` stays a name |
| A no-break space around a value stayed in it | `String.strip` keeps it | Every Unicode space is read as a plain one |
| A missing file exited with 1, on which the systemd unit restarts the node every 2 s | It was not a usage error | It exits with 2 |
| The documented `-XX:-AOTCompileEagerly` stopped every command but `server` and `verify` | Only their flags unlocked experimental options | The launcher unlocks them for all commands |

**Cost.** A path with a no-break space in its name has to be written with `\u00a0`.

**Tests.** `ServerFlagsTest`, `CommandErrorsIT`; the cases `comment_after_setting` and `documented_java_option` of `reports`.
