# An overwritten artifact stayed for 60 s, and a learner vouched for one

Found by a model tester of services.

- A slot went from A to B and back. The response with B arrived after the second advert of A, and marked A as superseded until the
  next restatement. Content is now marked only if no advert of the origin has arrived since the request.
  Test: `artifact_that_returns_to_its_earlier_content_is_fetched_again`.
- Every peer's advert counted toward `f + 1`. Now only current members' do, and slots are evaluated again when the members change.
  Test: `learner_does_not_vouch_for_an_artifact_until_it_is_a_member`.
