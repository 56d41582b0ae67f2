"""The client's options."""

import math
import os
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .errors import ConfigurationError

FilePath = str | os.PathLike[str]


def is_host_and_port(address: object) -> bool:
    return isinstance(address, str) and re.fullmatch(r"[^/\s]+:\d+", address) is not None


@dataclass(frozen=True, kw_only=True)
class TlsOptions:
    """PEM files. Without `ca_file`, gRPC's default roots apply."""

    ca_file: FilePath | None = None
    certificate_file: FilePath | None = None
    key_file: FilePath | None = None
    # The name to expect in each replica's certificate, instead of the host of its address.
    server_name: str | None = None

    def __post_init__(self) -> None:
        if (self.certificate_file is None) != (self.key_file is None):
            raise ConfigurationError(
                f"certificate_file {self.certificate_file!r} and key_file {self.key_file!r} must be set together"
            )


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    # For one submission, read or lookup, with all of its retries.
    timeout_s: float = 40.0
    # From a message's creation to its expiry. Below `timeout_s`, so that a lost message ends as expired.
    lifetime_s: float = 30.0
    # Time without a receipt after which a message also goes to another replica.
    hedge_delay_s: float = 1.0
    # Time after which a read or lookup request fails, and a subscription moves to another replica.
    stall_timeout_s: float = 3.0
    # If false, a submission fails as soon as no member has capacity.
    retries_busy: bool = True
    # If true, reads accept a replica's own disk, without a read lease and without a quorum for a negative answer. The
    # log may then be incomplete, or abandoned by a recovery. Proofs are still verified.
    allow_stale: bool = False
    tls: TlsOptions | None = None
    # HOST:PORT by replica id, to use instead of the group file's api_address.
    api_addresses: Mapping[int, str] = field(default_factory=dict)
    # HOST:PORT of each follower. Reads and subscriptions ask them first, and verify their answers like a member's.
    # Only members establish an answer without a proof, but history is `pruned` only if every follower lacks it too.
    followers: Sequence[str] = ()

    def __post_init__(self) -> None:
        if isinstance(self.followers, str) or not all(map(is_host_and_port, self.followers)):
            raise ConfigurationError(f"followers {self.followers!r} is not a sequence of HOST:PORT strings")
        for name in ("timeout_s", "lifetime_s", "hedge_delay_s", "stall_timeout_s"):
            if not 0 < getattr(self, name) < math.inf:
                raise ConfigurationError(f"{name} {getattr(self, name)!r} is not a positive finite number")
