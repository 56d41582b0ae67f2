# A denied key wrote through a departing host

Found by a model tester. While the manifest listed a host in no group and the change was not adopted, `fleet apply` succeeded there without installing `denied-keys.pem`.

**Cause.** `apply`, the renewal in `create` and `stockade.target` all took the manifest for the list of what runs.

**Fix.** `apply` installs the TLS files wherever an instance is installed, and keeps a replica enabled until the group file or the members show that it has left. `create` renews every host of `[hosts]` that has a certificate.

**Cost.** A host that stays in `[hosts]` after it has left keeps getting certificates. If `apply` ran before it left, it needs another `apply`, as the output says.

**Tests.** `apply_installs_denied_keys_on_a_departing_host`, `departing_host_is_renewed_and_enabled_while_it_is_a_member`.
