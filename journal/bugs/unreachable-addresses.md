# Advertised addresses at which nobody listened passed every check

Found by a model tester of the operator's tools. Four such addresses were adopted, `doctor` said healthy, and two restarts stopped the group.

**Cause.** The old links stayed up, so nothing used the new addresses.

**Fix.** A replica probes a member's address whenever their link uses another one, with a dial that it closes once the member has proved
its key. Two members that do not answer cause a warning, and so a degraded verdict. Comparing ports would reject valid port forwarding and
miss a wrong host. Ending the links would stop the group before anyone could undo the change.

The warning alone left the halt. Without a link, every fourth dial now goes to one of the last three addresses that the member's key has had, unless another
member advertises it. That dial uses the listen socket, so the member's own socket stays with its advertised address.

**Cost.** Three packets per 10 s from each replica to a member behind a NAT. A member that has moved is dialed at its earlier addresses while it is down,
which delays one dial in four by 1.2 s.

**Tests.** `group_survives_a_restart_after_its_members_advertised_wrong_addresses`, on real processes,
`changed_address_is_reported_until_the_member_answers_there_and_the_link_stays` and
`doctor_reports_advertised_addresses_at_which_no_member_listens`.
