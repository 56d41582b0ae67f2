"""A service's schema: its pragmas, its checks, and its record in the state.

`SCHEMA_TABLE` is empty while the schema equals the initial one. Otherwise it holds all of its statements, so
snapshots and the digest cover the schema like other rows.
"""

import contextlib
import re
import sqlite3
from collections.abc import Sequence

from .connection import PROGRESS_TABLE, READ_PRAGMAS, SCHEMA_TABLE, Connection
from .rows import quote_name, read_columns
from .service import Service


def read_pragmas(service: Service) -> dict[str, str]:
    """Return the values that `service.schema` assigns. They belong to a connection, so each one needs them."""
    pragmas = {}

    def record_pragma(action: int, name: str | None, value: str | None, *_: str | None) -> int:
        if action == sqlite3.SQLITE_PRAGMA and name and value is not None and name.lower() not in READ_PRAGMAS:
            pragmas[name.lower()] = value
            return sqlite3.SQLITE_IGNORE
        return sqlite3.SQLITE_OK

    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.set_authorizer(record_pragma)
        database.executescript(service.schema)
    return pragmas


def apply_pragmas(database: Connection, pragmas: dict[str, str]) -> None:
    # A power loss may undo the newest transactions; the replica then replays their blocks. Without recursive
    # triggers, a row that REPLACE deletes would stay in the digest. Queries and snapshots need other connections.
    required = {"journal_mode": "WAL", "synchronous": "NORMAL", "recursive_triggers": "ON", "locking_mode": "NORMAL"}
    for name, value in (required | pragmas).items():
        database.run_statement(f"PRAGMA {quote_name(name)} = {quote_name(value)}").fetchall()
    for name, expected in [("journal_mode", "wal"), ("recursive_triggers", 1), ("locking_mode", "normal")]:
        if name in pragmas and database.read_pragma(name) != expected:
            raise ValueError(f"`schema` sets PRAGMA {name} = {pragmas[name]}, but the library needs {required[name]}")


def initialize_database(database: Connection, service: Service) -> None:
    """The caller has begun a transaction."""
    with database.restrict_to_service(ignores_pragmas=True):
        database.executescript(service.schema)
    with database.restrict_to_service():
        service.initialize_state(database)


def create_initial_database(service: Service, pragmas: dict[str, str]) -> Connection:
    """Return a temporary database with the state before the first block."""
    database = Connection("")
    apply_pragmas(database, {name: value for name, value in pragmas.items() if name != "journal_mode"})
    database.run_statement("BEGIN")
    initialize_database(database, service)
    return database


def list_objects(database: Connection) -> list[tuple[str, str, str]]:
    """Return the type, name and statement of the service's objects, in an order in which they can be created."""
    query = """
        SELECT type, name, sql FROM main.sqlite_schema WHERE name NOT IN (?, ?) AND name NOT GLOB 'sqlite_*'
        ORDER BY instr('table index view trigger', type), rowid
    """
    return database.run_statement(query, PROGRESS_TABLE, SCHEMA_TABLE).fetchall()


def record_schema(database: Connection, initial_objects: list[tuple[str, str, str]]) -> None:
    database.run_statement(f"DELETE FROM {SCHEMA_TABLE}")
    if (objects := list_objects(database)) == initial_objects:
        return
    # The first row distinguishes a schema without objects from an unchanged one.
    for position, (kind, _, statement) in enumerate([("", "", ""), *objects]):
        database.run_statement(f"INSERT INTO {SCHEMA_TABLE} VALUES (?, ?, ?)", position, kind, statement)


def replace_schema(database: Connection, statements: Sequence[str]) -> None:
    for kind, name, _ in reversed(list_objects(database)):
        database.run_statement(f"DROP {kind} main.{quote_name(name)}")
    for statement in statements:
        database.run_statement(statement)


def check_schema(database: Connection, pragmas: dict[str, str]) -> None:
    """Refuse a schema with which a valid message could fail its block."""
    objects = list_objects(database)
    for kind, name, statement in objects:
        is_deferred = re.search(r"(?<!NOT )\bDEFERRABLE\s+INITIALLY\s+DEFERRED\b", statement, re.IGNORECASE)
        if is_deferred and database.read_pragma("foreign_keys"):
            raise ValueError(f"{kind} {name!r} has a deferred foreign key, whose violation would fail a whole block")
        is_unconditional = kind == "trigger" and not re.search(r"\bWHEN\b", statement, re.IGNORECASE)
        if is_unconditional and "recursive_triggers" not in pragmas and is_recursive(database, objects, name):
            raise ValueError(
                f"trigger {name!r} fires itself, because the library needs recursive triggers. Give it a WHEN clause, "
                "or put PRAGMA recursive_triggers = ON in `schema` if its recursion ends"
            )


def is_recursive(database: Connection, objects: list[tuple[str, str, str]], trigger: str) -> bool:
    """Return whether the trigger's own statements fire it."""
    (table,) = database.run_statement("SELECT tbl_name FROM main.sqlite_schema WHERE name = ?", trigger).fetchone()
    if not (columns := {name.lower(): names for name, names in read_columns(database).items()}.get(table.lower())):
        return False
    table, assignments = quote_name(table), ", ".join(f"{column} = {column}" for column in columns)
    writes = [f"INSERT INTO {table} DEFAULT VALUES", f"UPDATE {table} SET {assignments}", f"DELETE FROM {table}"]
    # A statement that does not compile here, such as one with the service's own function, shows nothing.
    with contextlib.closing(sqlite3.connect(":memory:")) as copy, contextlib.suppress(sqlite3.OperationalError):
        for kind, name, statement in objects:
            if kind != "trigger" or name == trigger:
                copy.execute(statement)
        # The opcode `Program` calls a trigger, so a second one is inside the only trigger.
        return any(sum(row[1] == "Program" for row in copy.execute(f"EXPLAIN {write}")) > 1 for write in writes)
    return False
