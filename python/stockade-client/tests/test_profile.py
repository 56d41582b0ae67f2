"""The order of arguments, environment variables and the profile."""

import pytest

from stockade_client import ConfigurationError, Profile, TlsOptions


def test_arguments_override_the_environment_which_overrides_the_profile(tmp_path, monkeypatch):
    assert Profile.load_from() == Profile(group=None, tls=None)
    lines = ['\ufeffgroup = "a"', 'tls_ca_file = "b"', 'tls_certificate_file = "c"', 'tls_key_file = "/d"']
    (tmp_path / "profile.toml").write_text("\r\n".join(lines), "utf-8")
    monkeypatch.setenv("STOCKADE_PROFILE", str(tmp_path / "profile.toml"))
    monkeypatch.setenv("STOCKADE_GROUP", "ignored")
    monkeypatch.setenv("STOCKADE_TLS_CA_FILE", "environment")
    expected = TlsOptions(ca_file="environment", certificate_file=tmp_path / "c", key_file=tmp_path / "/d")
    assert Profile.load_from(group="argument") == Profile(group="argument", tls=expected)


@pytest.mark.parametrize(
    ("text", "expected"), [('grup = "a"', "'grup'"), ("group = 1", "'group'"), ("=", "cannot read")]
)
def test_mistakes_are_named(tmp_path, text, expected):
    (tmp_path / "profile.toml").write_text(text)
    with pytest.raises(ConfigurationError, match=expected):
        Profile.load_from(tmp_path / "profile.toml")
