# A denied key kept some access

Model testers showed three ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| About half of the connections that were opened before the reload each saved a message after it | The role came from the files as they were before the handshake, and an unbiased `select!` served a request before it checked the reload | The role is found after the handshake, and the check of a reload is polled first. That also covers a lowered role, a removed authority and followers | `denied_key_cannot_submit_on_connections_that_were_accepted_before_the_reload` |
| The key read `/livez` and `/readyz` | Probes were answered after every refusal | Not for a denied key, or a request for another group. A refused `Host` still gets them, since load balancers send arbitrary ones | `denied_key_cannot_read_the_probes` |
| An entry that was appended in UTF-16 was ignored | Its NUL bytes are valid UTF-8, and hid the entry from the count of items | Every PEM file with a NUL byte is refused by name | `denied_key_in_utf16_takes_effect_or_is_refused` |
