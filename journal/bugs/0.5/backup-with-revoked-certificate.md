# `backup --follow` never resumed after the renewal of its certificate

**Found by** a model-made test of release 0.4.

**How it showed.** After `tls issue` and `tls revoke` of the old certificate, it warned every 2 s, and added no backup.

**Cause.** It retried every failure with the credentials that it had read at its start.

**Fix.** A final refusal of the credentials ends the command, and the service's restart reads the files again. Reloading them in place would have to rebuild both of its clients. A node without a recent policy answers 503, which is still retried.

**Cost.** A continuous backup that does not run as a service ends at a failed TLS handshake too.

**Test.** `revocations.continuous_backup_after_renewal`.
