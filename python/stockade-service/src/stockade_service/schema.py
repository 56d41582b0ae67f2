"""A service's schema: its pragmas, its checks, and its record in the state.

`SCHEMA_TABLE` has a row for each object that messages have created, changed or dropped, so snapshots and the digest
cover those changes like other rows. The other objects may differ between replicas, if the text of `schema` was edited.
"""

import contextlib
import re
import sqlite3
from collections.abc import Iterable, Sequence

from .connection import PROGRESS_TABLE, READ_PRAGMAS, SCHEMA_TABLE, Connection, quote_name
from .rows import read_columns
from .service import Service

# The order in which objects can be created.
OBJECT_TYPES = ["table", "index", "view", "trigger"]
# They write to the database file, unlike the settings of a connection.
STORED_PRAGMAS = {"application_id", "auto_vacuum", "default_cache_size", "user_version"}
# The statement of each object by its type and name, in the order of creation. That of a dropped one is empty.
Objects = dict[tuple[str, str], str]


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
        database.executescript(f"{service.schema}\n;")
    with database.restrict_to_service():
        service.initialize_state(database)


def create_initial_database(service: Service, pragmas: dict[str, str]) -> Connection:
    """Return a temporary database with the state before the first block."""
    database = Connection("")
    apply_pragmas(database, {name: value for name, value in pragmas.items() if name != "journal_mode"})
    database.run_statement("BEGIN")
    initialize_database(database, service)
    return database


def list_objects(database: Connection) -> Objects:
    query = """
        SELECT name, type, sql FROM main.sqlite_schema WHERE name NOT IN (?, ?) AND name NOT GLOB 'sqlite_*'
        ORDER BY rowid
    """
    rows = database.run_statement(query, PROGRESS_TABLE, SCHEMA_TABLE)
    return sort_objects({(kind, name): statement for name, kind, statement in rows})


def sort_objects(objects: Objects) -> Objects:
    return dict(sorted(objects.items(), key=lambda item: OBJECT_TYPES.index(item[0][0])))


def list_differences(first: Objects, second: Objects) -> set[tuple[str, str]]:
    return {key for key, _ in first.items() ^ second.items()}


def record_changes(database: Connection, initial: Objects, changed_keys: Iterable[tuple[str, str]]) -> None:
    """Update `SCHEMA_TABLE` after the objects in `changed_keys` have changed."""
    objects = list_objects(database)
    keys = set(database.run_statement(f"SELECT type, name FROM {SCHEMA_TABLE}")).union(changed_keys)
    keys &= list_differences(objects, initial)
    # A restore changes the order of creation, except among the triggers, for which it is the order of firing.
    triggers = [key for key in objects if key[0] == "trigger"]
    if keys.isdisjoint(triggers):
        triggers = []
    database.run_statement(f"DELETE FROM {SCHEMA_TABLE}")
    for position, key in enumerate(sorted(keys.difference(triggers)) + triggers):
        database.run_statement(f"INSERT INTO {SCHEMA_TABLE} VALUES (?, ?, ?, ?)", position, *key, objects.get(key, ""))


def list_released_changes(database: Connection, initial: Connection) -> set[tuple[str, str]]:
    """Return the objects that messages have changed in the database of a release that recorded no changes.

    An edit of `schema` better explains another text, a missing view or trigger, or the indexes of an initial table.
    """
    columns, initial_columns = read_columns(database), read_columns(initial)
    keys = {("table", table) for table in initial_columns if columns.get(table) != initial_columns[table]}
    indexes = database.run_statement("SELECT name, tbl_name FROM main.sqlite_schema WHERE type = 'index'")
    ambiguous_keys = {("index", name) for name, table in indexes if table in initial_columns}
    return keys | (list_objects(database).keys() - list_objects(initial).keys() - ambiguous_keys)


def apply_changes(initial: Objects, changes: Objects) -> Objects:
    objects = {key: statement for key, statement in initial.items() if key not in changes} | changes
    return sort_objects({key: statement for key, statement in objects.items() if statement})


def replace_schema(database: Connection, statements: Sequence[str]) -> None:
    for kind, name in reversed(list_objects(database)):
        database.run_statement(f"DROP {kind} main.{quote_name(name)}")
    for statement in statements:
        database.run_statement(statement)


def check_schema(database: Connection, pragmas: dict[str, str]) -> None:
    """Refuse a schema with which a valid message could fail its block."""
    objects = list_objects(database)
    for (kind, name), statement in objects.items():
        is_deferred = re.search(r"(?<!NOT )\bDEFERRABLE\s+INITIALLY\s+DEFERRED\b", statement, re.IGNORECASE)
        if is_deferred and database.read_pragma("foreign_keys"):
            raise ValueError(f"{kind} {name!r} has a deferred foreign key, whose violation would fail a whole block")
        is_unconditional = kind == "trigger" and not re.search(r"\bWHEN\b", statement, re.IGNORECASE)
        if is_unconditional and "recursive_triggers" not in pragmas and is_recursive(database, objects, name):
            raise ValueError(
                f"trigger {name!r} fires itself, because the library needs recursive triggers. Give it a WHEN clause, "
                "or put PRAGMA recursive_triggers = ON in `schema` if its recursion ends"
            )


def is_recursive(database: Connection, objects: Objects, trigger: str) -> bool:
    """Return whether the trigger's own statements fire it."""
    query = "SELECT tbl_name FROM main.sqlite_schema WHERE type = 'trigger' AND name = ?"
    (table,) = database.run_statement(query, trigger).fetchone()
    if not (columns := {name.lower(): names for name, names in read_columns(database).items()}.get(table.lower())):
        return False
    table, assignments = quote_name(table), ", ".join(f"{column} = {column}" for column in columns)
    writes = [f"INSERT INTO {table} DEFAULT VALUES", f"UPDATE {table} SET {assignments}", f"DELETE FROM {table}"]
    # A statement that does not compile here, such as one with the service's own function, shows nothing.
    with contextlib.closing(sqlite3.connect(":memory:")) as copy, contextlib.suppress(sqlite3.OperationalError):
        for (kind, name), statement in objects.items():
            if kind != "trigger" or name == trigger:
                copy.execute(statement)
        # The opcode `Program` calls a trigger, so a second one is inside the only trigger.
        return any(sum(row[1] == "Program" for row in copy.execute(f"EXPLAIN {write}")) > 1 for write in writes)
    return False
