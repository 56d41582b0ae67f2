# The artifacts of a promoted learner were 59 s late

Found by a model tester of the clients and services, also under 66b9789.

**Cause.** Members drop the adverts of a learner, and its links survive the promotion, so it restated them only after `RESTATE_INTERVAL`.

**Fix.** A replica renews its subscriptions when a member is added. That costs one restatement per link.

**Test.** `promoted_learner_is_asked_to_restate_its_adverts`.
