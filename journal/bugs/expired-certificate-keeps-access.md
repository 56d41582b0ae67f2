# An expired client certificate kept its access

Found by a model tester of operations. A client still wrote 60 s after the expiry, on an open connection.

**Cause.** The role was checked only at the handshake and on a reload.

**Fix.** Each connection compares the expiry with the clock once a second.

**Test.** `connection_ends_when_its_client_certificate_expires`.
