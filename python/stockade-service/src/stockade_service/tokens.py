"""The tokens of an SQL statement that SQLite has accepted."""

import re

TOKEN_PATTERN = re.compile(
    r"""
    (?P<comment> --[^\n]* | /\*.*?(?:\*/|\Z) )
    | (?P<quoted> (?:'[^']*')+ | (?:"[^"]*")+ | (?:`[^`]*`)+ | \[[^\]]*\] )
    | [\w$\x80-\U0010ffff]+ | \S
    """,
    re.ASCII | re.DOTALL | re.VERBOSE,
)


def list_tokens(statement: str) -> list[re.Match[str]]:
    return [token for token in TOKEN_PATTERN.finditer(statement) if not token["comment"]]


def normalize_statement(statement: str) -> list[str]:
    """The result does not depend on whitespace, comments, or the case of unquoted words."""
    return [token["quoted"] or token[0].lower() for token in list_tokens(statement)]
