# A learner's artifacts reached no member for 60 s after its promotion

Found by a model tester of the clients, in four of four promotions. `66b9789` has it too.

**Cause.** Members ignore the adverts of a learner's slots. The link survives the promotion, so nothing was restated before the periodic subscription.

**Fix.** A replica subscribes again on all links when a member is added. That also covers a relay's adverts from before the replica knew the epoch.

**Cost.** All adverts are restated once per such epoch.

**Test.** `promotion_of_a_learner_makes_it_restate_its_artifacts`.
