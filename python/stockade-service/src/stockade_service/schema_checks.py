"""Refuses the objects with which a valid message could fail its block."""

import contextlib
import re
import sqlite3

from .connection import Connection, quote_name
from .rows import read_columns
from .schema import Objects, list_objects


def check_schema(database: Connection, pragmas: dict[str, str]) -> None:
    objects = list_objects(database)
    for (kind, name), statement in objects.items():
        is_deferred = re.search(r"(?<!NOT )\bDEFERRABLE\s+INITIALLY\s+DEFERRED\b", statement, re.IGNORECASE)
        if is_deferred and database.read_pragma("foreign_keys"):
            raise ValueError(f"{kind} {name!r} has a deferred foreign key, whose violation would fail a whole block")
    if "recursive_triggers" not in pragmas and (trigger := find_recursive_trigger(database, objects)) is not None:
        raise ValueError(
            f"trigger {trigger!r} fires itself, because the library needs recursive triggers. Give it a WHEN clause "
            "that its own write makes false, or put PRAGMA recursive_triggers = ON in `schema` if its recursion ends"
        )


def find_recursive_trigger(database: Connection, objects: Objects) -> str | None:
    """Return a trigger without a WHEN clause whose own statements fire it."""
    rows = database.run_statement("SELECT name, tbl_name, sql FROM main.sqlite_schema WHERE type = 'trigger'")
    if not (triggers := [row for row in rows if not re.search(r"\bWHEN\b", row[2], re.IGNORECASE)]):
        return None
    columns = {table.lower(): names for table, names in read_columns(database).items()}
    # A cached EXPLAIN would not notice another trigger.
    with contextlib.closing(sqlite3.connect(":memory:", cached_statements=0)) as copy:
        # A statement that does not compile here, such as one with the service's own function, shows nothing.
        try:
            for (kind, _), statement in objects.items():
                if kind != "trigger":
                    copy.execute(statement)
        except sqlite3.OperationalError:
            return None
        for name, table, statement in triggers:
            with contextlib.suppress(sqlite3.OperationalError):
                copy.execute(statement)
                if table.lower() in columns and has_nested_trigger(copy, table, columns[table.lower()]):
                    return str(name)
            copy.execute(f"DROP TRIGGER IF EXISTS {quote_name(name)}")
    return None


def has_nested_trigger(database: sqlite3.Connection, table: str, columns: list[str]) -> bool:
    """`database` has one trigger. The opcode `Program` calls it, so a second one is inside it."""
    table, assignments = quote_name(table), ", ".join(f"{column} = {column}" for column in columns)
    writes = [f"INSERT INTO {table} DEFAULT VALUES", f"UPDATE {table} SET {assignments}", f"DELETE FROM {table}"]
    return any(sum(row[1] == "Program" for row in database.execute(f"EXPLAIN {write}")) > 1 for write in writes)
