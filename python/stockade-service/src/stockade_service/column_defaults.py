"""Values that no INSERT stores, but that rows from before an `ADD COLUMN` read from its default.

The integer of `TEXT DEFAULT TRUE` is converted to text unless that violates a constraint. A restore keeps the remaining
integers, and the defaults of another type in a STRICT table.
"""

import contextlib
import re
import sqlite3
from collections.abc import Iterable

from .connection import Connection, quote_name
from .rows import Value, insert_row, read_columns
from .schema import allow_schema_writes, list_objects
from .tokens import find_column_type

# `sqlite3` has no name for this extended result code.
SQLITE_CONSTRAINT_DATATYPE = 3091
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
        # OR IGNORE does not cover the types of a STRICT table.
        with contextlib.suppress(sqlite3.IntegrityError):
            database.run_statement(statement)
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


def replace_table_statement(database: Connection, table: str, statement: str) -> None:
    """Stored rows stay unchanged, so `statement` must have the same columns and constraints."""
    with allow_schema_writes(database):
        update = "UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?"
        database.run_statement(update, statement, table)


def remove_column_type(database: Connection, table: str, name: str) -> None:
    """Make the column store any value unchanged."""
    query = "SELECT cid, type FROM pragma_table_xinfo(?, 'main') WHERE name = ?"
    ((column_index, kind),) = database.run_statement(query, table, name)
    ((is_strict,),) = database.run_statement("SELECT strict FROM pragma_table_list(?) WHERE schema = 'main'", table)
    statement = list_objects(database)["table", table]
    start, end = find_column_type(statement, column_index)
    if is_strict:
        suffix = f" ANY {statement[end:]}"
    else:
        suffix = TEXT_TYPE_PATTERN.sub("BLOB", statement[start:], len(TEXT_TYPE_PATTERN.findall(kind)))
    replace_table_statement(database, table, statement[:start] + suffix)


def insert_typed_row(database: Connection, table: str, values: list[Value], text_columns: dict[int, str]) -> str | None:
    """Insert the row, or return a column that would convert or refuse its value, and remove it from `text_columns`."""
    for index in text_columns:
        if index < len(values) and isinstance(values[index], int):
            return text_columns.pop(index)
    try:
        insert_row(database, table, values)
    except sqlite3.IntegrityError as error:
        if error.sqlite_errorcode != SQLITE_CONSTRAINT_DATATYPE:
            raise
        return str(error).partition(f" column {table}.")[2]
    return None


def insert_snapshot_rows(database: Connection, rows: Iterable[tuple[str, list[Value]]]) -> None:
    """`database` has no triggers, and the caller rolls its transaction back after an error."""
    objects, ignores_checks = list_objects(database), database.read_pragma("ignore_check_constraints")
    text_columns = {table: list_boolean_columns(database, table) for table in read_columns(database)}
    untyped_columns: dict[str, set[str]] = {}
    indexes: list[str] = []
    keeps_integers = False
    try:
        for table, values in rows:
            if not values:
                keeps_integers = True
                continue
            while (name := insert_typed_row(database, table, values, text_columns.get(table, {}))) is not None:
                if name in untyped_columns.setdefault(table, set()):
                    raise ValueError(f"column {name!r} of table {table!r} refuses a value of the snapshot")
                untyped_columns[table].add(name)
                # The expressions of indexes and constraints depend on the affinity.
                indexes += drop_objects(database, "index")
                database.run_statement("PRAGMA ignore_check_constraints = ON")
                remove_column_type(database, table, name)
    finally:
        database.run_statement(f"PRAGMA ignore_check_constraints = {ignores_checks}")
    for table in untyped_columns:
        replace_table_statement(database, table, objects["table", table])
    for statement in indexes:
        database.run_statement(statement)
    if not keeps_integers:
        store_boolean_defaults(database, untyped_columns)
