# Small faults of `fleet`

Found by model testers, in use and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A removed group stayed a Prometheus target | `create` visited only the manifest's groups | It empties the other files that it wrote, and `apply` names the units to stop | `group_that_leaves_the_manifest_is_no_prometheus_target` |
| A blank line after an authority's certificate blocked the renewal | Lines were compared | The names and the key are compared | `create_accepts_an_authority_whose_file_ends_with_a_blank_line` |
| `create` accepted a malformed `denied-keys.pem`, and `apply` blamed the host's keys | Only the replica's loader parsed it | Both commands use that parser | `create_refuses_malformed_denied_keys_and_accepts_thousands` |
| About 1,700 denied certificates stopped all renewals | The command read 1 MiB | One limit of 16 MiB. Trimming was rejected: a key with an expired certificate may have a later one | The same |
| The former key of a rebuilt host could not be denied | `keygen` and `create` overwrote its only copies | `create` denies it before it replaces the certificate | `former_key_of_a_rebuilt_host_is_denied` |
| `issue-client` could not be repeated, so no command renewed a client | It only created files | With the same name and role it renews the certificate of the existing key, so a denied client stays denied | `repeated_issue_client_renews_only_the_same_client` |
| A follower on a host whose name has only IPv6 addresses listened on IPv4 | Only members resolved the name | `apply` resolves it for followers too | None: it needs a resolver with such a name |

A second model tester found that a repeated `issue-client` also renewed a denied key, without a word. It now refuses that (`repeated_issue_client_renews_only_the_same_client`).
