# The ledger moved money for transfers that it reported as rejected

Found by a model tester of services. A hostile member ordered a copy of a transfer first, so the client's own message was "already
spent". And anyone could submit a rejected transfer again once the account was funded.

**Cause.** The signature covered neither the message's nonce nor its expiry, so one payload could be many messages.

**Fix.** A transfer of version 2 signs both, and the ledger rejects it in any other message. The log holds a message at most once,
so its result is final. Spending the sequence on a rejection was not chosen: it would change the results of stored logs, and leave
the first trigger. Version 1 keeps its rules for the same reason. After an error, the command prints the sequence to repeat.

**Cost.** 32 bytes per transfer. Services must be upgraded before clients.

**Test.** `test_rules.py` in `stockade-ledger`.
