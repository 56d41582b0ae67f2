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


def find_column_type(statement: str, column_index: int) -> tuple[int, int]:
    """Return the span of the token after the column's name in the CREATE TABLE `statement`."""
    tokens, depth, separator_indexes = list_tokens(statement), 0, []
    for index, token in enumerate(tokens):
        depth += (token[0] == "(") - (token[0] == ")")
        if depth == 1 and token[0] in ("(", ","):
            separator_indexes.append(index)
    return tokens[separator_indexes[column_index] + 2].span()
