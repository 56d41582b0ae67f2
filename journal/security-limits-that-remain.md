# Four security limits that remain

Each was analysed, and none was implemented: every remedy found needs a new feature or a new rules version. Each has a test that is an expected failure.

## A hostile member holds back the last approval

A change without an incoming member can take effect for seven days, under the other signers' old checks of the quorum.
It needs an honest member that has not approved, since the honest members are a quorum by themselves. The log cannot tell that delay from a slow operator's.

| Option | Why not |
|---|---|
| Any one member confirms a late change | The hostile member confirms. An incoming member's key is trusted for that only because its own absence is the risk |
| `f + 1` members confirm within 15 minutes | Sound, and the stored `confirmations` could hold it. It changes which blocks close an epoch, so it needs rules version 4, which ends every rollback. 14 of 40 operators would also have to sign within 15 minutes |
| The proposer backdates `created_at_ms`, so that the proposal expires early | A hostile proposer does not, and approvals could no longer be collected over days |

Operators close the window by approving on every host, or by cancelling. Test: `withheld_approval_does_not_remove_members_days_later`.

## A fleet certificate is valid in every group

Nothing states which groups a client may use, so a scope needs a new argument of `issue-client` and a certificate extension that replicas check.
A host's scope could be derived from the manifest, but its profile is documented for commands on every group. Existing certificates would stay unscoped in either case.
Separate manifests with separate authorities isolate groups today. Test: `certificate_of_a_host_is_valid_only_in_its_groups`.

## The manifest's editor decides what `fleet approve` signs

The manifest is the operator's only statement of intent. `create` could sign it with the authority's key, and hosts could verify that with their installed `server-ca.pem`.
The editor's change is then signed by the next `create`, unless someone reviews it, which `approve --dry-run` already allows. It would protect only the copies on the hosts, of which an attacker needs a quorum.
It would also add a required step before each `approve`, and `tls = "manual"` has no authority. Test: `approve_signs_no_manifest_that_was_edited_after_create`.

## Epochs are never freed

Old receipts, results and evidence are verified against their own epoch, through the synchronous `EpochChain::get_membership`, in code without I/O.
Freeing an epoch needs an asynchronous lookup in each of those callers. Sharing the unchanged members between epochs would only lower the constant.
Hostile members add at most `30 f` epochs, about 12 MB with 40 members, and `f` more per honest rejoin. A cap for a follower's memory would be a new setting. Test: `old_epochs_are_freed`.
