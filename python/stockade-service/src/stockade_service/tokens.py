"""The tokens of an SQL statement that SQLite has accepted."""

import itertools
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


def normalize_whitespace(statement: str) -> str:
    """Return an equivalent CREATE statement on one line and without comments.

    Views and nested parentheses keep their text, because SQLite copies it into column names and CHECK errors.
    """
    if statement.startswith("CREATE VIEW"):
        return statement
    tokens, depth = list_tokens(statement), 0
    parts = [token[0] for token in tokens[:1]]
    for previous, token in itertools.pairwise(tokens):
        depth += (previous[0] == "(") - (previous[0] == ")")
        separator = statement[previous.end() : token.start()]
        if depth <= 1:
            has_space = separator or previous[0] == "," or (depth == 0 and (token[0] == "(" or previous[0] == ")"))
            separator = " " if has_space and previous[0] != "(" and token[0] not in (")", ",", ";") else ""
        parts += [separator, token[0]]
    return "".join(parts)


def find_column_type(statement: str, column_index: int) -> tuple[int, int]:
    """Return the span of the token after the column's name in the CREATE TABLE `statement`."""
    tokens, depth, separator_indexes = list_tokens(statement), 0, []
    for index, token in enumerate(tokens):
        depth += (token[0] == "(") - (token[0] == ")")
        if depth == 1 and token[0] in ("(", ","):
            separator_indexes.append(index)
    return tokens[separator_indexes[column_index] + 2].span()
