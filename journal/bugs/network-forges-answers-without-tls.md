# Without TLS, the network could deny a message or forge a query's answer

A model tester answered in place of all members. The libraries and followers count answers that have no proof, and only TLS tied those to the members.

| Option | Outcome |
|---|---|
| Require TLS | Not built. Every plaintext deployment would stop |
| A signature field in each response | Not built. It covers no error, and both ends must encode a request alike, also with fields that one of them lacks |
| **A header with a signature of the nonce, the method, both HTTP bodies and the error code** | Chosen. One mechanism covers queries, lookups, the end of the log, block and epoch confirmations, and their errors |
| Confirm each `expired` of a submission with a lookup | Not built. An outage expires thousands of messages at once |
| **A signature of the expired ids in the stream's refusal** | Chosen. One signature covers up to 4,096 messages |

**Cost.** Without TLS, one signature per such call and per page of up to 256 KiB, and one verification per counted answer. A receipt needs none. A client without TLS needs replicas of this release, one address per member, and proxies that
pass the `stockade-` headers. In Python, a small message's `expired` counts only from a streamed retry.

**What remains.** The other refusals of a submission, which are never final, and the error that ends a subscription have no signature. A follower has no key, so its `pruned` has none either.

**Tests.** `network_without_the_members_keys_establishes_no_answer`, and on processes `test_signed_answers.py`.
