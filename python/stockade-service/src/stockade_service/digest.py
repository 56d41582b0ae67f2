"""The state digest: the sum of the rows' hashes.

Temporary triggers maintain one sum per table, so a block costs time only for the rows that it writes and the tables
that it creates or alters. The sums and the triggers roll back with the rows.
"""

import hashlib
from collections.abc import Iterable

from .connection import DIGEST_TABLE, DIGEST_TRIGGER_PREFIX, Connection, quote_name
from .rows import Value, encode_row, encode_table, format_expressions, read_columns

DIGEST_BYTES = 32
TRIGGER_EVENTS = [("INSERT", 1, "NEW"), ("UPDATE", 1, "NEW"), ("UPDATE", -1, "OLD"), ("DELETE", -1, "OLD")]


def hash_row(encoded_row: bytes) -> int:
    return int.from_bytes(hashlib.sha256(encoded_row).digest())


def sum_hashes(hashes: Iterable[int]) -> bytes:
    return (sum(hashes) % (1 << 8 * DIGEST_BYTES)).to_bytes(DIGEST_BYTES)


def add_row_hash(digest: bytes, sign: int, table: str, *values: Value) -> bytes:
    return sum_hashes([int.from_bytes(digest), sign * hash_row(encode_row(table, *values))])


def format_triggers(table: str, columns: list[str]) -> set[str]:
    """Return the definitions that follow `CREATE TRIGGER`."""
    literal = quote_name(table, "'")
    return {
        f"{quote_name(f'{DIGEST_TRIGGER_PREFIX}{table} {event} {row_name}')} AFTER {event} ON main.{quote_name(table)} "
        f"BEGIN UPDATE {DIGEST_TABLE} SET digest = stockade_add_row(digest, {sign}, {literal}, "
        f"{format_expressions(columns, row_name)}) WHERE name = {literal}; END"
        for event, sign, row_name in TRIGGER_EVENTS
    }


def install_digest(database: Connection) -> None:
    database.create_function("stockade_add_row", -1, add_row_hash, deterministic=True)
    database.run_statement(f"CREATE TEMP TABLE {DIGEST_TABLE} (name TEXT PRIMARY KEY, digest BLOB)")


def drop_digest_triggers(database: Connection, kept: Iterable[str] = ()) -> set[str]:
    """Return the definitions in `kept` that have no trigger."""
    missing = set(kept)
    query = "SELECT name, sql FROM temp.sqlite_schema WHERE type = 'trigger'"
    for name, statement in database.run_statement(query).fetchall():
        if (definition := statement.removeprefix("CREATE TRIGGER ")) in missing:
            missing.remove(definition)
        else:
            database.run_statement(f"DROP TRIGGER temp.{quote_name(name)}")
    return missing


def refresh_digest(database: Connection) -> list[str]:
    """Sum each table whose triggers are absent or do not match its name and columns, and return those tables."""
    columns = read_columns(database)
    triggers = {table: format_triggers(table, columns[table]) for table in columns}
    missing = drop_digest_triggers(database, (definition for own in triggers.values() for definition in own))
    for (table,) in database.run_statement(f"SELECT name FROM {DIGEST_TABLE}").fetchall():
        if table not in columns:
            database.run_statement(f"DELETE FROM {DIGEST_TABLE} WHERE name = ?", table)
    for table in columns:
        if definitions := triggers[table] & missing:
            digest = sum_hashes(map(hash_row, encode_table(database, table, columns[table])))
            database.run_statement(f"REPLACE INTO {DIGEST_TABLE} VALUES (?, ?)", table, digest)
            for definition in sorted(definitions):
                database.run_statement(f"CREATE TEMP TRIGGER {definition}")
    return [table for table in columns if triggers[table] & missing]


def get_digest(database: Connection) -> bytes:
    digests = database.run_statement(f"SELECT digest FROM {DIGEST_TABLE}")
    return sum_hashes(int.from_bytes(digest) for (digest,) in digests)
