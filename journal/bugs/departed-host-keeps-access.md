# A host that had left the fleet could read and write every group

Known from the documents, and shown by a model tester of the operator's tools.

**Cause.** A host's certificate has the write role in every group for a year, and nothing could revoke it.

**Fix.** `fleet create` lists the key of each host that is no longer in the manifest, and `fleet apply` installs that list as
`denied_client_keys_file`. Keys are listed instead of serial numbers, because each renewal issues another certificate for the same key.

**Cost.** The replicas of an existing fleet get one more setting, and so need one restart.

**Test.** The end of `leaving_hosts_approve_and_the_leader_order_is_kept`.
