# An S3 response that ended within its headers was not retried

**Found** by a model-made test of release 0.4.

**Symptom.** `backup`, `verify` and `restore` exited with "Invalid header ... Check the bucket, its permissions".

**Cause.** `S3Connection` retried only if the root cause was an `IOException`. Here the HTTP client's `IOException` wraps the error of its parser.

**Fix.** A failure is retried if any of its causes is an `IOException`, and none a failed check of a certificate. The first version lacked that exception, as a model-made review noticed, so `--follow` would have waited for an untrusted server forever.

**Cost.** An endpoint that is no HTTP server can be reported after 60 s instead of at once.

**Tests.** `s3_responses.connection_closed_within_headers` and `S3ConnectionTest`.
