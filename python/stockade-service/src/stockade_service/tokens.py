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

    Views, subqueries, and CHECK and DEFAULT expressions keep their text, because SQLite copies it into results.
    """
    if statement.startswith("CREATE VIEW"):
        return statement
    tokens = list_tokens(statement)
    parts = [token[0] for token in tokens[:1]]
    # Whether the text is kept, for the statement and each open parenthesis.
    verbatim_flags, precedes_columns = [False], not statement.startswith("CREATE TRIGGER")
    for previous, token in itertools.pairwise(tokens):
        separator = statement[previous.end() : token.start()]
        if not verbatim_flags[-1]:
            has_space = separator or (previous[0] == "," and not token[0].isdigit())
            has_space = has_space or (precedes_columns and token[0] == "(")
            separator = " " if has_space and previous[0] != "(" and token[0] not in (")", ",", ";") else ""
        parts += [separator, token[0]]
        if token[0] == "(":
            verbatim_flags.append(verbatim_flags[-1] or previous[0].lower() in ("check", "default"))
            precedes_columns = False
        elif token[0] == ")":
            verbatim_flags.pop()
        elif token[0].lower() == "select" and len(verbatim_flags) > 1:
            verbatim_flags[-1] = True
    return "".join(parts)


def list_column_definitions(statement: str) -> list[list[re.Match[str]]]:
    """Return the tokens of each column of the CREATE TABLE `statement`, and then those of its table constraints.

    Of the text in parentheses, they have only the outer two.
    """
    definitions: list[list[re.Match[str]]] = []
    depth = 0
    for token in list_tokens(statement):
        depth -= token[0] == ")"
        if (depth, token[0]) in ((0, "("), (1, ",")):
            definitions.append([])
        elif depth == 1:
            definitions[-1].append(token)
        depth += token[0] == "("
    return definitions
