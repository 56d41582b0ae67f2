"""The state digest: the sum of the rows' hashes.

There is one sum per table. Temporary triggers log the primary keys that a transaction writes, and before it commits,
their committed rows are subtracted and their current rows added. A trigger's OLD and NEW can differ from stored rows.
So a block costs time only for the rows that it writes and the tables that it creates or alters. The sums and the
triggers roll back with the rows. The key of an unchanged row has no effect.

A service can read `total_changes`, which counts the writes of triggers. As in database format 1, these write once
per inserted or deleted row and twice per updated row. BEFORE triggers also run for ignored rows, so they log in memory.
"""

import hashlib
import marshal
from collections.abc import Callable, Iterable, Iterator

from .connection import DIGEST_TABLE, DIGEST_TRIGGER_PREFIX, WRITTEN_KEYS_TABLE, Connection, quote_name
from .guards import format_guards, install_delete_tracking
from .rows import (
    encode_correction,
    encode_row,
    encode_table,
    format_expressions,
    format_text_cast,
    read_columns,
    read_key_collations,
    read_stored_columns,
    select_stored_rows,
)

DIGEST_BYTES = 32
# Bounds the keys per table in memory. A table with more written keys is summed again.
MAX_KEY_COUNT = 250_000
TRIGGER_EVENTS = [
    ("AFTER", "INSERT", "NEW"),
    ("AFTER", "UPDATE", "NEW"),
    ("AFTER", "UPDATE", "OLD"),
    ("AFTER", "DELETE", "OLD"),
    ("BEFORE", "UPDATE", "OLD"),
    ("BEFORE", "DELETE", "OLD"),
]
# The check of a foreign key can convert the key in OLD or NEW before an AFTER trigger reads it.
FOREIGN_KEY_EVENTS = [("BEFORE", "INSERT", "NEW"), ("BEFORE", "UPDATE", "NEW")]
# Receives an encoded row, and 1 if a transaction has added it or -1 if it has removed it.
RowLogger = Callable[[bytes, int], object]


def hash_row(encoded_row: bytes) -> int:
    return int.from_bytes(hashlib.sha256(encoded_row).digest())


def sum_hashes(hashes: Iterable[int]) -> bytes:
    return (sum(hashes) % (1 << 8 * DIGEST_BYTES)).to_bytes(DIGEST_BYTES)


def format_triggers(table: str, columns: list[str], key_columns: Iterable[str], has_foreign_keys: bool) -> set[str]:
    """Return the definitions that follow `CREATE TRIGGER`. They name every column, to show any change of the table."""
    literal, definitions = quote_name(table, "'"), set()
    for timing, event, row_name in TRIGGER_EVENTS + (FOREIGN_KEY_EVENTS if has_foreign_keys else []):
        trigger = f"{DIGEST_TRIGGER_PREFIX}{table} {event} {row_name} {timing}".removesuffix(" AFTER")
        # `sqlite3` refuses TEXT that is not UTF-8, so it is passed as a flag and bytes.
        key = ", ".join(
            f"typeof({name}) = 'text', iif(typeof({name}) = 'text', CAST({name} AS BLOB), {name})"
            for name in (f"{row_name}.{column}" for column in key_columns)
        )
        log_statement = (
            f"SELECT stockade_log_attempted_key({literal}, {key})"
            if timing == "BEFORE"
            else f"INSERT INTO {WRITTEN_KEYS_TABLE} VALUES ({literal}, stockade_encode_key({key}))"
        )
        definitions.add(
            f"{quote_name(trigger)} {timing} {event} "
            f"ON main.{quote_name(table)} BEGIN SELECT {', '.join(f'{row_name}.{name}' for name in columns)} WHERE 0; "
            f"{log_statement}; END"
        )
    return definitions


def format_lookup(table: str, columns: list[str], collations: dict[str, str]) -> str:
    """Return the query of `encode_row`'s arguments for a logged key."""
    condition = " AND ".join(
        f"source.{name} = iif(?{2 * index + 1}, {format_text_cast(f'?{2 * index + 2}')}, "
        f"?{2 * index + 2}) COLLATE {collation}"
        for index, (name, collation) in enumerate(collations.items())
    )
    literal, expressions = quote_name(table, "'"), format_expressions(columns, "source")
    return f"SELECT {literal}, {expressions} FROM main.{quote_name(table)} AS source WHERE {condition}"


def install_digest(database: Connection) -> None:
    attempted_keys = database.attempted_keys

    def log_attempted_key(table: str, *values: bytes | float | None) -> None:
        if len(keys := attempted_keys.setdefault(table, {})) <= MAX_KEY_COUNT:
            keys[marshal.dumps(values)] = None

    database.create_function("stockade_log_attempted_key", -1, log_attempted_key)
    database.create_function("stockade_encode_key", -1, lambda *values: marshal.dumps(values), deterministic=True)
    install_delete_tracking(database)
    database.run_statement(f"CREATE TEMP TABLE {DIGEST_TABLE} (name TEXT PRIMARY KEY, digest BLOB, lookup TEXT)")
    database.run_statement(f"CREATE TEMP TABLE {WRITTEN_KEYS_TABLE} (name TEXT, key BLOB)")
    database.run_statement(f'CREATE INDEX temp."{DIGEST_TRIGGER_PREFIX}keys" ON {WRITTEN_KEYS_TABLE} (name)')


def reset_last_row_id(database: Connection) -> None:
    """Set `last_insert_rowid()` to 1, its value in database format 1. The inserted row names no table."""
    database.run_statement(f"INSERT INTO {WRITTEN_KEYS_TABLE} (rowid) VALUES (1)")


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


def refresh_digest(database: Connection, has_foreign_keys: bool) -> list[str]:
    """Discard the sum of each table whose triggers are absent or do not match it, and return those tables.

    It also creates the guards again, and adds the tables that lacked one to `unguarded_tables`.
    """
    columns = read_columns(database)
    collations = {table: read_key_collations(database, table) for table in columns}
    triggers = {table: format_triggers(table, columns[table], collations[table], has_foreign_keys) for table in columns}
    existing = {statement for (statement,) in database.run_statement("SELECT sql FROM temp.sqlite_schema")}
    missing = drop_digest_triggers(database, (definition for own in triggers.values() for definition in own))
    lookups = dict(database.run_statement(f"SELECT name, lookup FROM {DIGEST_TABLE}").fetchall())
    for table in lookups.keys() - columns.keys():
        database.run_statement(f"DELETE FROM {DIGEST_TABLE} WHERE name = ?", table)
    for table in columns:
        definitions, lookup = triggers[table] & missing, format_lookup(table, columns[table], collations[table])
        # SQLite renames a column in the triggers, but not in the lookup.
        if definitions or lookup != lookups.get(table):
            database.run_statement(f"REPLACE INTO {DIGEST_TABLE} VALUES (?, NULL, ?)", table, lookup)
        guards = format_guards(database, table, len(collations[table]))
        if any(f"CREATE TRIGGER {definition}" not in existing for definition in guards):
            database.unguarded_tables.add(table)
        for definition in sorted(definitions) + guards:
            database.run_statement(f"CREATE TEMP TRIGGER {definition}")
    return [table for table in columns if triggers[table] & missing]


def sum_rows(encoded_rows: Iterable[bytes], sign: int, log_row: RowLogger | None) -> int:
    total = 0
    for row in encoded_rows:
        total += hash_row(row)
        if log_row:
            log_row(row, sign)
    return sign * total


def look_up_rows(
    database: Connection, lookup: str, keys: Iterable[tuple[object, ...]], encode: Callable[..., bytes] = encode_row
) -> Iterator[bytes]:
    """Several keys can match one row, which is yielded once."""
    row_hashes = set()
    for row in (encode(*row) for key in keys for row in database.run_statement(lookup, *key)):
        if (row_hash := hashlib.sha256(row).digest()) not in row_hashes:
            row_hashes.add(row_hash)
            yield row


def log_corrections(
    database: Connection, table: str, keys: list[tuple[object, ...]] | None, sign: int, log_row: RowLogger
) -> None:
    """Log the STORED generated values of the rows with `keys`, or of all rows. The digest omits those values."""
    if not any((columns := read_stored_columns(database, table)).values()):
        return
    if keys is None:
        rows: Iterator[bytes] = (encode_correction(table, *row) for row in select_stored_rows(database, table))
    else:
        lookup = format_lookup(table, list(columns), read_key_collations(database, table))
        rows = look_up_rows(database, lookup, keys, encode_correction)
    for row in rows:
        log_row(row, sign)


def log_table(database: Connection, table: str, columns: list[str], log_row: RowLogger) -> None:
    """Log all rows as removed."""
    for row in encode_table(database, table, columns):
        log_row(row, -1)
    log_corrections(database, table, None, -1, log_row)


def log_replaced_tables(database: Connection, committed: Connection, tables: set[str], log_row: RowLogger) -> None:
    """Log the committed rows of `tables`, and of the tables that `database` has dropped, as removed."""
    query = "SELECT name FROM main.sqlite_schema WHERE type = 'table'"
    tables = tables.union(*set(committed.run_statement(query)).difference(database.run_statement(query)))
    columns = read_columns(committed) if tables else {}
    for table in tables & columns.keys():
        log_table(committed, table, columns[table], log_row)


def update_digest(database: Connection, committed: Connection, log_row: RowLogger | None = None) -> None:
    """Add the writes of the transaction of `database`, which commits next. `committed` reads the state before it."""
    keys_query = f"SELECT DISTINCT key FROM {WRITTEN_KEYS_TABLE} WHERE name = ? LIMIT {MAX_KEY_COUNT + 1}"
    tables_query = (
        f"SELECT * FROM {DIGEST_TABLE} WHERE digest IS NULL OR name IN (SELECT name FROM {WRITTEN_KEYS_TABLE})"
    )
    columns: dict[str, list[str]] = {}
    summed_tables = set()
    while database.unlogged_tables:
        table = database.unlogged_tables.pop()
        database.run_statement(f"UPDATE {DIGEST_TABLE} SET digest = NULL WHERE name = ?", table)
    # One key suffices for `tables_query` to select the table.
    for table, attempted in database.attempted_keys.items():
        database.run_statement(f"INSERT INTO {WRITTEN_KEYS_TABLE} VALUES (?, ?)", table, next(iter(attempted)))
    with committed:
        committed.run_statement("BEGIN")
        for table, digest, lookup in database.run_statement(tables_query).fetchall():
            encoded_keys = set(database.attempted_keys.pop(table, {}))
            encoded_keys.update(key for (key,) in database.run_statement(keys_query, table))
            keys = [marshal.loads(key) for key in encoded_keys]
            if digest is None or len(keys) > MAX_KEY_COUNT:
                columns = columns or read_columns(database)
                digest = sum_hashes([sum_rows(encode_table(database, table, columns[table]), 1, log_row)])
                summed_tables.add(table)
                if log_row:
                    log_corrections(database, table, None, 1, log_row)
            else:
                added = sum_rows(look_up_rows(database, lookup, keys), 1, log_row)
                removed = sum_rows(look_up_rows(committed, lookup, keys), -1, log_row)
                digest = sum_hashes([int.from_bytes(digest), added, removed])
                if log_row:
                    log_corrections(database, table, keys, 1, log_row)
                    log_corrections(committed, table, keys, -1, log_row)
            database.run_statement(f"UPDATE {DIGEST_TABLE} SET digest = ? WHERE name = ?", digest, table)
        if log_row:
            log_replaced_tables(database, committed, summed_tables, log_row)
    database.run_statement(f"DELETE FROM {WRITTEN_KEYS_TABLE}")


def get_digest(database: Connection) -> bytes:
    digests = database.run_statement(f"SELECT digest FROM {DIGEST_TABLE}")
    return sum_hashes(int.from_bytes(digest) for (digest,) in digests)
