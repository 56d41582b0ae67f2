# A member with an IPv6-only DNS name never linked

A model tester of the transport advertised names that had only IPv6 addresses. The replicas listened on `0.0.0.0`, and no link started.

**Cause.** `replica init` and `fleet apply` chose the address family from the spelling of the address.

**Fix.** Both resolve the name, and listen on IPv6 if it has no other address. If the lookup fails, `replica init` uses IPv4, and `fleet apply` keeps
the installed family.

**Cost.** A DNS lookup per address in these commands. A configuration that `replica init` wrote earlier needs `peer_listen_address = "[::]:PORT"`.

**Test.** `listens_on_ipv6_if_the_advertised_host_resolves_only_to_ipv6`.
