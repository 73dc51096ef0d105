# Ordinary files were garbled or refused without a cause, and one entry failed a whole call

**Found by** two model-made tests of release 0.4.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `append` of three lines in UTF-16, as PowerShell's `>` writes them, stored four garbled records and exited with 0 | `LineReader` knew only the mark of UTF-8 | It refuses both marks of UTF-16. Records are bytes, so decoding would be a guess | `input_files.append_of_utf16_file` |
| A missing or invalid TLS file gave exit status 1, so the unit restarted the node every 2 s | A plain `IOException` | Exit status 2. A certificate outside its validity keeps 1, because the clock can be wrong after a boot | `input_files.exit_status_of_missing_key` |
| A `--source-config` in Latin-1 gave "Input length = 1" | The decoder's message | The error names the file and the encoding | `input_files.source_config_in_latin_1` |
| One `User:*` failed all entries of CreateAcls | Names and patterns were checked only by the catalog, for the whole change | The handler checks each entry with the catalog's own rules. AlterUserScramCredentials had the same mistake | `security.invalid_entries_of_kafka_calls` |

**Cost.** `append` refuses binary input that begins with `FF FE` or `FE FF`.
