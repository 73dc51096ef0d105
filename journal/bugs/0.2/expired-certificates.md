# Expired certificates

**Found by** a model-made test of the limits and guards. After its expiry, an operator certificate still created a topic, over a new
connection that resumed an earlier TLS session. Tickets last 48 hours in TLS 1.3. Open connections outlived the expiry on all ports.

**Cause.** TLS checks a certificate only in a full handshake. A resumed session returns the stored one.

**Fix.** `CertificateExpiryHandler` follows the TLS handler on all three ports. After each handshake it finds the first expiry in the
remote chain. It closes the connection at that time, or at once, before any byte reaches the application. Turning resumption off would
not have ended open connections, and costs a full handshake for each reconnection.

**Cost.** A connection that predates a renewal is closed when the old certificate expires, and reconnects. A node whose certificate was
not renewed loses its peers at the expiry instead of at its next reconnection. A chain with a superfluous expired certificate is refused.

**Test.** `CertificateExpiryTest` delivers a byte over the resumed session without the fix.
On real processes: `security.resumption_with_expired_certificate`.
