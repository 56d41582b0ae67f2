"""Defaults for the group file and the TLS files, from the same sources as the `stockade` command."""

import os
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .errors import ConfigurationError
from .options import FilePath, TlsOptions

MAX_PROFILE_BYTES = 1 << 20
PROFILE_KEYS = ("group", "tls_ca_file", "tls_certificate_file", "tls_key_file")


def read_profile_file(path: Path) -> dict[str, Path]:
    """Relative paths start at the profile's directory."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_PROFILE_BYTES + 1)
        if len(content) > MAX_PROFILE_BYTES:
            raise ValueError(f"it exceeds the limit of {MAX_PROFILE_BYTES} bytes")
        document = tomllib.loads(content.decode("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read profile {path}: {error}") from error
    for key, value in document.items():
        if key not in PROFILE_KEYS or not isinstance(value, str):
            raise ConfigurationError(f"profile {path}: {key!r} is not a path named {', '.join(PROFILE_KEYS)}")
    return {key: path.parent / value for key, value in document.items()}


@dataclass(frozen=True, kw_only=True)
class Profile:
    group: FilePath | None
    tls: TlsOptions | None

    @classmethod
    def load_from(
        cls,
        path: FilePath | None = None,
        *,
        group: FilePath | None = None,
        tls_ca_file: FilePath | None = None,
        tls_certificate_file: FilePath | None = None,
        tls_key_file: FilePath | None = None,
    ) -> Self:
        """Take each value from its argument, else from `STOCKADE_` and its name in upper case, else from the profile.

        The profile is the file at `path` or at `STOCKADE_PROFILE`, if either is set.
        """
        path = path or os.environ.get("STOCKADE_PROFILE")
        stored = read_profile_file(Path(path)) if path else {}
        group, ca_file, certificate_file, key_file = (
            argument or os.environ.get(f"STOCKADE_{key.upper()}") or stored.get(key)
            for key, argument in zip(
                PROFILE_KEYS, (group, tls_ca_file, tls_certificate_file, tls_key_file), strict=True
            )
        )
        tls = TlsOptions(ca_file=ca_file, certificate_file=certificate_file, key_file=key_file)
        return cls(group=group, tls=None if tls == TlsOptions() else tls)
