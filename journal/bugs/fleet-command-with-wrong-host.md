# A `fleet` command with another host's name removed a member, or broke the host's certificates

Found by a model tester of the operator's tools. `fleet keygen --host a` on host b published b's keys as a's, and the next `fleet approve`
removed the healthy member a. `fleet apply` with that name failed, but had already installed a's certificates.

**Cause.** Nothing tied a state directory to a host, a published key was overwritten silently, and certificates were checked after
they were installed.

**Fix.** Every command refuses a state directory whose TLS key another host publishes. `keygen` replaces a published key only with one
that the group has adopted, or with `--replace-keys`; that also covers a volume that is not mounted. Duplicate keys are refused.
`apply` loads all certificates against the host's key before it installs any.

**Cost.** Replacing a host's lost keys needs the new option.

**Test.** `another_hosts_name_changes_no_key_and_no_certificate`.
