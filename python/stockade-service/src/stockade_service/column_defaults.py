"""Values that no INSERT stores, but that rows from before an `ADD COLUMN` read from its default.

The integer of `TEXT DEFAULT TRUE` is converted to text unless that violates a constraint. A restore keeps the remaining
integers, and the defaults of another type in a STRICT table.
"""

import re
import sqlite3
from collections.abc import Iterable

from .connection import Connection, is_value_error, quote_name
from .schema import list_objects

TEXT_TYPE_PATTERN = re.compile("CHAR|CLOB|TEXT", re.IGNORECASE)
# A row without values, which ends a snapshot with remaining integers. Without it they are converted.
KEPT_INTEGERS_ROW = b'["stockade_kept_integers"]\n'


def list_boolean_columns(database: Connection, table: str) -> dict[int, str]:
    """Return the names of the text columns with a boolean default, by their index in a row."""
    columns = database.run_statement("SELECT name, type, dflt_value FROM pragma_table_info(?, 'main')", table)
    return {
        index: name
        for index, (name, kind, default) in enumerate(columns)
        if TEXT_TYPE_PATTERN.search(kind)
        and "INT" not in kind.upper()
        and re.search("TRUE|FALSE", default or "", re.IGNORECASE)
    }


def list_quoted_columns(database: Connection, tables: Iterable[str]) -> list[tuple[str, list[str]]]:
    """Return each table that has text columns with a boolean default, and their names."""
    return [
        (f"main.{quote_name(table)}", list(map(quote_name, columns.values())))
        for table in tables
        if (columns := list_boolean_columns(database, table))
    ]


def format_integer_condition(names: list[str]) -> str:
    return " OR ".join(f"typeof({name}) = 'integer'" for name in names)


def store_boolean_defaults(database: Connection, tables: Iterable[str]) -> None:
    # A row whose text value would violate a constraint keeps its integer, so that no start or block fails.
    # SQLite converts every column of an updated row, but checks and indexes only the assigned ones.
    statements = [
        f"UPDATE OR IGNORE {table} SET {', '.join(f'{name} = {name}' for name in names)} "
        f"WHERE {format_integer_condition(names)}"
        for table, names in list_quoted_columns(database, tables)
    ]
    # The service's triggers must not fire. They are created again in the same order.
    triggers = drop_objects(database, "trigger") if statements else []
    for statement in statements:
        try:
            database.run_statement(statement)
        except sqlite3.Error as error:
            # OR IGNORE covers neither the types of a STRICT table nor the error of a generated column.
            if not is_value_error(error):
                raise
    for statement in triggers:
        database.run_statement(statement)


def drop_objects(database: Connection, kind: str) -> list[str]:
    """Drop the objects of type `kind`, and return their statements in the order of creation."""
    objects = {name: statement for (own_kind, name), statement in list_objects(database).items() if own_kind == kind}
    for name in objects:
        database.run_statement(f"DROP {kind} main.{quote_name(name)}")
    return list(objects.values())


def has_kept_integers(database: Connection, tables: Iterable[str]) -> bool:
    return any(
        database.run_statement(f"SELECT 1 FROM {table} WHERE {format_integer_condition(names)} LIMIT 1").fetchall()
        for table, names in list_quoted_columns(database, tables)
    )
