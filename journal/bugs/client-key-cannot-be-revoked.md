# A client key could not be revoked, and connections counted per address

Model testers of operations and of the clients found these. A host that had left the fleet could write until its certificate expired.
`client_max_connections` applied to addresses even with certificates. The commands rejected PEM files with a byte order mark.

**Cause.** A role depended only on the issuer. A connection was charged before its handshake, and never moved.

**Fix.** `api.tls.denied_client_keys_file` lists keys that get no role. The charge moves to the certificate after the handshake. Every
byte order mark in a PEM file is ignored, also those of concatenated files.

**Test.** `denied_key_loses_its_open_and_new_connections`, `connection_limit_applies_to_the_certificate_and_not_to_its_address`, and
the test of SIGHUP on a real process.
