"""Temporary statements for a table, under which it accepts the rows of a snapshot.

Invariant: they keep the layout of the stored rows and of the automatic indexes, so the original text can replace them.
"""

import itertools

from .column_defaults import TEXT_TYPE_PATTERN
from .connection import Connection, fold_name, quote_name
from .rows import STORED_COLUMN, VIRTUAL_COLUMN
from .schema import allow_schema_writes, list_objects
from .tokens import list_column_definitions, list_tokens

Span = tuple[int, int]


def replace_table_statement(database: Connection, table: str, statement: str) -> None:
    with allow_schema_writes(database):
        update = "UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?"
        database.run_statement(update, statement, table)


def replace_spans(database: Connection, table: str, replacements: dict[Span, str]) -> None:
    statement = list_objects(database)["table", table]
    for (start, end), text in sorted(replacements.items(), reverse=True):
        statement = f"{statement[:start]} {text} {statement[end:]}"
    replace_table_statement(database, table, statement)


def remove_column_type(database: Connection, table: str, name: str) -> None:
    """Make the column store any value unchanged."""
    query = "SELECT cid, type FROM pragma_table_xinfo(?, 'main') WHERE name = ?"
    ((column_index, kind),) = database.run_statement(query, table, name)
    ((is_strict,),) = database.run_statement("SELECT strict FROM pragma_table_list(?) WHERE schema = 'main'", table)
    statement = list_objects(database)["table", table]
    start, end = list_column_definitions(statement)[column_index][1].span()
    if is_strict:
        suffix = f" ANY {statement[end:]}"
    else:
        suffix = TEXT_TYPE_PATTERN.sub("BLOB", statement[start:], len(TEXT_TYPE_PATTERN.findall(kind)))
    replace_table_statement(database, table, statement[:start] + suffix)


def find_generation_clauses(database: Connection, table: str, kind: int) -> dict[str, Span]:
    """Return the span of `[GENERATED ALWAYS] AS (...) [STORED]` for each column whose `hidden` is `kind`."""
    definitions, spans = list_column_definitions(list_objects(database)["table", table]), {}
    query = "SELECT cid, name FROM pragma_table_xinfo(?, 'main') WHERE hidden = ?"
    for column_index, name in database.run_statement(query, table, kind):
        tokens = definitions[column_index][1:]
        words = [token[0].lower() for token in tokens]
        index = words.index("as")
        first_index = index - 2 * (words[max(index - 2, 0) : index] == ["generated", "always"])
        last_index = index + 2 + (words[index + 3 : index + 4] in (["stored"], ["virtual"]))
        spans[name] = tokens[first_index].start(), tokens[last_index].end()
    return spans


def has_column_name(expression: str, name: str) -> bool:
    spellings = {name, f"[{name}]", *(quote_name(name, quote) for quote in "\"'`")}
    return not set(map(fold_name, spellings)).isdisjoint(fold_name(token[0]) for token in list_tokens(expression))


def remove_row_checks(database: Connection, table: str) -> None:
    """Remove NOT NULL, and the expressions of the virtual columns that no stored column or automatic index needs.

    `ADD COLUMN` evaluates neither for the existing rows.
    """
    statement = list_objects(database)["table", table]
    unneeded = find_generation_clauses(database, table, VIRTUAL_COLUMN)
    query = """
        SELECT info.name FROM pragma_index_list(?, 'main') AS list, pragma_index_info(list.name, 'main') AS info
        WHERE origin = 'u'
    """
    needed = list(find_generation_clauses(database, table, STORED_COLUMN).values())
    needed += [unneeded.pop(name) for (name,) in database.run_statement(query, table) if name in unneeded]
    while needed:
        expression = statement[slice(*needed.pop())]
        needed += [unneeded.pop(name) for name in list(unneeded) if has_column_name(expression, name)]
    replacements = dict.fromkeys(unneeded.values(), "AS (NULL)")
    for definition in list_column_definitions(statement):
        for token, successor in itertools.pairwise(definition):
            # NULL alone is a constraint without an effect, which also takes the conflict clause.
            if (token[0].lower(), successor[0].lower()) == ("not", "null"):
                replacements[token.span()] = ""
    replace_spans(database, table, replacements)


def remove_stored_expressions(database: Connection, table: str) -> None:
    """Make the STORED generated columns ordinary ones."""
    replace_spans(database, table, dict.fromkeys(find_generation_clauses(database, table, STORED_COLUMN).values(), ""))
