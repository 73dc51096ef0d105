# `read --follow` did not notice that a recovery had lost records that it had printed

**Found by** a model-made test of release 0.4.

**How it showed.** The reader had printed offsets 0 to 9, a recovery kept 0 to 4, and the reader continued at 10^12 without the promised error.

**Cause.** It failed only for another batch at its last offset. Since 0.4 a recovery reuses no offset, so it found a gap, which it took for the cleaner's work.

**Fix.** A gap from the last delivered record on that is as long as a recovery's is a loss.

**Cost.** A false error if the cleaner removes that record while the reader has not yet passed a recovery that lost nothing.

**Test.** `cases/recovered_readers.py`.
