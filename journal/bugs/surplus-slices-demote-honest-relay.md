# A leader got honest members demoted by sending them surplus slices

A model tester found it with a faulty leader that ordered correctly, and also sent one relay 50 slices a second of bodies that did not exist.
After 9 s the relay was demoted for `partial_adverts`, and `doctor` named it as the attacker.

**Cause.** A status stated one count of forwarded symbols for all links, including those that the relay had omitted for lack of credit. The receivers grant only 5/4 of the typical link's symbols,
so they got under a quarter of that count. `is_withholding_slices` read the same count, and a lagging receiver was also told of symbols that it was never sent.

**Fix.** Each status states the symbols that were sent on its own link. The field and the status keep their length.

**Not built.** A relay could forward only the slices of proposals that it knows, so that a surplus cannot use up the credit of real ones. A slice names no proposal, and can arrive first.
The leader gains little by it, since it can withhold the real slice anyway. A relay without credit also sends no recoded slice, so a starved member then needs another relay or a request.
The leader's own credit keeps the surplus within the capacity, for which the uplinks are sized.

**Test.** `reports_no_member_that_the_leader_gives_surplus_slices`.
