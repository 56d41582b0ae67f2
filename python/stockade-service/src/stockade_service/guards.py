"""Temporary triggers that abort an UPDATE with which SQLite would corrupt an index, so that no restore could create it.

Invariant: they depend only on the committed schema, so every replica aborts the same statements.
A table that lacked one during a block is checked with `find_corrupted_table` before that block commits.
"""

import re
import sqlite3
import weakref
from collections.abc import Iterable, Iterator

from .column_defaults import list_boolean_columns
from .connection import DIGEST_TRIGGER_PREFIX, Connection, quote_name
from .tokens import normalize_statement

GUARD_ERROR_PREFIX = "stockade-service refuses this UPDATE: "
# An upsert reports an index entry without a row with this text. A damaged page has the same code, and another text.
UPSERT_INDEX_ERROR = "corrupt database"
INDEX_ERROR_PATTERN = re.compile(r"(row \d+ missing from|non-unique entry in|wrong # of entries in) index ")
PAGE_ERROR_PREFIX = "*** in database"
# `integrity_check` of one table stops after this many errors.
MAX_INTEGRITY_ERROR_COUNT = 100


class CorruptIndexError(sqlite3.DatabaseError):
    sqlite_errorcode = sqlite3.SQLITE_CORRUPT_INDEX


def is_corrupt_index_error(error: sqlite3.Error) -> bool:
    code = getattr(error, "sqlite_errorcode", 0)
    return code == sqlite3.SQLITE_CORRUPT_INDEX or (code, str(error)) == (sqlite3.SQLITE_CORRUPT, UPSERT_INDEX_ERROR)


def format_guard(timing: str, table: str, conditions: list[str], cause: str) -> Iterator[str]:
    """One trigger checks all `conditions`, because the firing order of temporary triggers is replica-local."""
    error = quote_name(GUARD_ERROR_PREFIX + cause, "'")
    if conditions:
        yield (
            f"{quote_name(f'{DIGEST_TRIGGER_PREFIX}{table} {timing} GUARD')} {timing} UPDATE "
            f"ON main.{quote_name(table)} WHEN {' OR '.join(conditions)} "
            f"BEGIN SELECT RAISE(ABORT, {error}) WHERE stockade_is_service_running(); END"
        )


def format_default_guard(database: Connection, table: str) -> Iterator[str]:
    """An UPDATE converts the integer of an unassigned column to text, but neither checks nor indexes the new value."""
    conditions = [
        f"typeof(OLD.{name}) = 'integer' AND CAST(NEW.{name} AS TEXT) = CAST(OLD.{name} AS TEXT)"
        for name in map(quote_name, list_boolean_columns(database, table).values())
    ]
    cause = f"SQLite would convert a boolean default in {table} to text unchecked; use REPLACE INTO for this row"
    return format_guard("BEFORE", table, conditions, cause)


def has_raise_ignore(statement: str) -> bool:
    tokens = normalize_statement(statement) if "raise" in statement.lower() else []
    return ("raise", "(", "ignore") in zip(tokens, tokens[1:], tokens[2:], strict=False)


def is_delete_trigger(statement: str) -> bool:
    tokens = normalize_statement(statement)
    return "on" in tokens and tokens[tokens.index("on") - 1] == "delete"


def can_keep_deleted_row(database: Connection, table: str) -> bool:
    """Return whether a DELETE trigger of `table` may call `RAISE(IGNORE)`, also through a view or a constraint."""
    query = "SELECT sql FROM main.sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE"
    statements = [statement for (statement,) in database.run_statement(query, table) if is_delete_trigger(statement)]
    if statements:
        query = "SELECT sql FROM main.sqlite_schema WHERE type != 'trigger' AND sql IS NOT NULL"
        statements += [statement for (statement,) in database.run_statement(query)]
    return any(map(has_raise_ignore, statements))


def has_delete_action(statement: str, parent_table: str, table: str) -> bool:
    """Return whether `statement`, which creates `parent_table` or a trigger on it, can delete rows of `table`."""
    tokens, table = [token.lower() for token in normalize_statement(statement)], table.lower()
    names = [table, f"[{table}]", *(quote_name(table, quote) for quote in "\"'`")]
    actions = {("delete", "from", name) for name in names}
    if parent_table.lower() == table:
        actions.add(("on", "delete", "cascade"))
    return not actions.isdisjoint(zip(tokens, tokens[1:], tokens[2:], strict=False))


def install_delete_tracking(database: Connection) -> None:
    # The garbage collector cannot free a cycle through an SQL function.
    proxy = weakref.proxy(database)
    database.create_function(
        "stockade_record_event", 2, lambda table, event: proxy.delete_trackers[table].record_event(event)
    )
    database.create_function("stockade_mark_unguarded", 1, database.unguarded_tables.add)
    database.create_function("stockade_has_delete_action", 3, has_delete_action)


def format_replace_guard(database: Connection, table: str, key_column_count: int) -> Iterator[str]:
    """Abort an UPDATE if a delete in `table` was suppressed between the BEFORE and AFTER triggers of an updated row.

    With a composite primary key, SQLite misses a conflicting row that the DELETE trigger of a REPLACE has kept.
    It does refuse every write of that trigger to `table`. The guard reads no index, since those are corrupt by then.
    """
    query = "SELECT 1 FROM pragma_index_list(?, 'main') WHERE origin != 'pk'"
    if key_column_count < 2 or not can_keep_deleted_row(database, table):
        return
    if not database.run_statement(query, table).fetchall():
        return
    literal = quote_name(table, "'")
    for event in ("BEFORE UPDATE", "BEFORE DELETE", "AFTER DELETE"):
        yield (
            f"{quote_name(f'{DIGEST_TRIGGER_PREFIX}{table} {event} TRACKER')} {event} ON main.{quote_name(table)} "
            f"BEGIN SELECT stockade_record_event({literal}, '{event}'); END"
        )
    # Whether a temporary trigger of the service fires before the trackers is replica-local, so a scan decides.
    has_temporary_trigger = (
        f"EXISTS (SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger' AND name NOT GLOB '{DIGEST_TRIGGER_PREFIX}*')"
    )
    # The suppressed delete of a trigger or a foreign key action corrupts nothing, so a scan decides there too.
    # The running block may have created that object, or renamed the table.
    tracker_name = quote_name(f"{DIGEST_TRIGGER_PREFIX}{table} BEFORE UPDATE TRACKER", "'")
    has_nested_delete = (
        "EXISTS (SELECT 1 FROM temp.sqlite_schema AS tracker CROSS JOIN main.sqlite_schema AS object "
        f"WHERE tracker.name = {tracker_name} AND object.sql GLOB '*[Dd][Ee][Ll][Ee][Tt][Ee]*' "
        "AND stockade_has_delete_action(coalesce(object.sql, ''), object.tbl_name, tracker.tbl_name))"
    )
    condition = (
        f"CASE WHEN NOT stockade_record_event({literal}, 'AFTER UPDATE') THEN 0 "
        f"WHEN {has_temporary_trigger} OR {has_nested_delete} THEN stockade_mark_unguarded({literal}) ELSE 1 END"
    )
    cause = f"a DELETE trigger of {table} kept a row that the UPDATE replaces or deletes"
    yield from format_guard("AFTER", table, [condition], cause)


def format_guards(database: Connection, table: str, key_column_count: int) -> list[str]:
    """Return the definitions that follow `CREATE TRIGGER`."""
    return [*format_default_guard(database, table), *format_replace_guard(database, table, key_column_count)]


def list_tables(database: Connection) -> set[str]:
    return {name for (name,) in database.run_statement("SELECT name FROM main.sqlite_schema WHERE type = 'table'")}


def list_unguarded_tables(database: Connection, committed: Connection) -> set[str]:
    """Return `unguarded_tables`, and every name to which the transaction may have renamed one of them."""
    if not (database.unguarded_tables and database.redefined_names):
        return database.unguarded_tables
    return database.unguarded_tables | database.redefined_names | (list_tables(database) - list_tables(committed))


def list_corruptible_tables(database: Connection) -> set[str]:
    """Return a superset of the tables that need a guard in the current schema."""
    tables = list_tables(database)
    return {name for name in tables if list_boolean_columns(database, name) or can_keep_deleted_row(database, name)}


def check_integrity(database: Connection, table: str) -> list[str]:
    """Return up to `MAX_INTEGRITY_ERROR_COUNT` errors of the table and its indexes, except violations of CHECK."""
    ignores_checks = database.read_pragma("ignore_check_constraints")
    database.run_statement("PRAGMA ignore_check_constraints = ON")
    try:
        return [text for (text,) in database.run_statement(f"PRAGMA main.integrity_check({quote_name(table)})")]
    finally:
        database.run_statement(f"PRAGMA ignore_check_constraints = {ignores_checks}")


def list_integrity_errors(database: Connection, table: str) -> list[str]:
    try:
        return check_integrity(database, table)
    except sqlite3.OperationalError as error:
        # The table is absent, an expression fails for a row, or this connection lacks a function of the service.
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:
            raise
        return []


def has_corrupt_index(database: Connection, table: str) -> bool:
    return any(map(INDEX_ERROR_PATTERN.match, list_integrity_errors(database, table)))


def list_computed_indexes(database: Connection, table: str) -> list[str]:
    """Return the indexes with an expression, whose entries can differ from what the stored rows give.

    For example, `json_array(value)` embeds an inserted `json('[1]')` as an array, and the stored text as a string.
    """
    query = """
        SELECT DISTINCT list.name
        FROM pragma_index_list(?1, 'main') AS list, pragma_index_info(list.name, 'main') AS info
        WHERE partial OR cid < 0 OR cid IN (SELECT cid FROM pragma_table_xinfo(?1, 'main') WHERE hidden)
    """
    return [name for (name,) in database.run_statement(query, table)]


def has_damaged_file(database: Connection) -> bool:
    """Return whether it has an error that no statement can have caused, so that other replicas lack it."""
    for table in list_tables(database):
        computed_indexes = list_computed_indexes(database, table)
        for text in list_integrity_errors(database, table):
            match = INDEX_ERROR_PATTERN.match(text)
            if text.startswith(PAGE_ERROR_PREFIX) or (match and text[match.end() :] not in computed_indexes):
                return True
    return False


def find_corrupted_table(database: Connection, committed: Connection, tables: Iterable[str]) -> str | None:
    """Return one of `tables` in which the transaction of `database` has corrupted an index. It reads all their rows."""
    corrupt_tables = (table for table in sorted(tables) if has_corrupt_index(database, table))
    return next((table for table in corrupt_tables if not has_corrupt_index(committed, table)), None)
