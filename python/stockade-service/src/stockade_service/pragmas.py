"""The pragmas of a service's `schema`, and those that the library needs."""

import contextlib
import sqlite3

from .connection import READ_PRAGMAS, Connection, quote_name
from .service import Service

# They write to the database file, unlike the settings of a connection.
STORED_PRAGMAS = {"application_id", "auto_vacuum", "default_cache_size", "user_version"}
# They change results or answers. So does `case_sensitive_like`, which cannot be read.
ANSWER_PRAGMAS = [
    "encoding",
    "foreign_keys",
    "ignore_check_constraints",
    "legacy_alter_table",
    "reverse_unordered_selects",
]


def read_pragmas(service: Service) -> dict[str, str]:
    """Return the values that `service.schema` assigns. They belong to a connection, so each one needs them."""
    pragmas = {}

    def record_pragma(action: int, name: str | None, value: str | None, *_: str | None) -> int:
        if action == sqlite3.SQLITE_PRAGMA and name and value is not None and name.lower() not in READ_PRAGMAS:
            pragmas[name.lower()] = value
            return sqlite3.SQLITE_IGNORE
        return sqlite3.SQLITE_OK

    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        service.prepare_connection(database)
        database.set_authorizer(record_pragma)
        database.executescript(service.schema)
    return pragmas


def set_pragmas(database: Connection, pragmas: dict[str, str]) -> None:
    for name, value in pragmas.items():
        database.run_statement(f"PRAGMA {quote_name(name)} = {quote_name(value)}").fetchall()


def configure_connection(
    database: Connection, service: Service, pragmas: dict[str, str], journal_mode: str = "WAL"
) -> None:
    # A power loss may undo the newest transactions; the replica then replays their blocks. Without recursive
    # triggers, a row that REPLACE deletes would stay in the digest. Queries and snapshots need other connections.
    required = dict(journal_mode=journal_mode, synchronous="NORMAL", recursive_triggers="ON", locking_mode="NORMAL")
    set_pragmas(database, required | {name: value for name, value in pragmas.items() if name not in STORED_PRAGMAS})
    for name, expected in [("journal_mode", "wal"), ("recursive_triggers", 1), ("locking_mode", "normal")]:
        if name in pragmas and database.read_pragma(name) != expected:
            raise ValueError(f"`schema` sets PRAGMA {name} = {pragmas[name]}, but the library needs {required[name]}")
    with database.restrict_to_service():
        service.prepare_connection(database)


def open_temporary_database(path: str, service: Service, pragmas: dict[str, str]) -> Connection:
    """The connection creates no file beside `path`, so the caller may unlink it."""
    database = Connection(path)
    own_pragmas = {name: value for name, value in pragmas.items() if name != "journal_mode"}
    configure_connection(database, service, own_pragmas, journal_mode="MEMORY")
    return database


def store_pragmas(database: Connection, pragmas: dict[str, str]) -> None:
    set_pragmas(database, {name: value for name, value in pragmas.items() if name in STORED_PRAGMAS})


def read_answer_settings(database: Connection) -> list[object]:
    """Return the effective values, so that `= 1` and `= ON` are equal."""
    return [*map(database.read_pragma, ANSWER_PRAGMAS), *database.run_statement("SELECT 'a' LIKE 'A'").fetchone()]
