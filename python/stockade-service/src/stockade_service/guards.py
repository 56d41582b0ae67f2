"""Temporary triggers that abort an UPDATE with which SQLite would corrupt an index, so that no restore could create it.

Invariant: they depend only on the committed schema, so every replica aborts the same statements.
A table that lacked one during a block is checked with `find_corrupted_table` before that block commits.
"""

import re
import sqlite3
from collections.abc import Iterable, Iterator

from .column_defaults import list_boolean_columns
from .connection import DIGEST_TRIGGER_PREFIX, Connection, quote_name
from .tokens import normalize_statement, split_index

GUARD_ERROR_PREFIX = "stockade-service refuses this UPDATE: "
INDEX_ERROR_PATTERN = re.compile(r"(row \d+ missing from|non-unique entry in|wrong # of entries in) index ")


class CorruptIndexError(sqlite3.DatabaseError):
    sqlite_errorcode = sqlite3.SQLITE_CORRUPT_INDEX


def is_corrupt_index_error(error: sqlite3.Error) -> bool:
    return getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_CORRUPT_INDEX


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


def install_key_tracking(database: Connection) -> None:
    """Create the SQL functions that track `conflicting_keys`. They take the result of `format_key`."""
    conflicting_keys = database.conflicting_keys

    def exchange_conflict(has_conflict: int, *key: object) -> bool:
        had_conflict = key in conflicting_keys
        (conflicting_keys.add if has_conflict else conflicting_keys.discard)(key)
        return had_conflict

    database.create_function("stockade_exchange_conflict", -1, exchange_conflict)
    database.create_function("stockade_fold_case", 1, bytes.lower, deterministic=True)


def format_key(table: str, key_collations: dict[str, str], row_name: str) -> str:
    """Return SQL arguments whose Python values are equal for equal primary keys. TEXT is passed in hexadecimal."""
    foldings = {'"nocase"': "stockade_fold_case(CAST({} AS BLOB))", '"rtrim"': "rtrim({})"}
    arguments = [quote_name(table, "'")]
    for name, rule in key_collations.items():
        value = f"{row_name}.{name}"
        arguments.append(
            f"iif(typeof({value}) = 'text', hex({foldings.get(rule.lower(), '{}').format(value)}), {value})"
        )
    return ", ".join(arguments)


def format_key_change(key_collations: dict[str, str]) -> str:
    return " OR ".join(f"NEW.{name} != OLD.{name} COLLATE {rule}" for name, rule in key_collations.items())


def format_key_trackers(table: str, key_collations: dict[str, str]) -> Iterator[str]:
    """The new primary key of an UPDATE is in `conflicting_keys` while another row has it."""
    source, (old_key, new_key) = (
        f"main.{quote_name(table)}",
        (format_key(table, key_collations, row) for row in ("OLD", "NEW")),
    )
    is_equal = " AND ".join(f"other.{name} = NEW.{name} COLLATE {rule}" for name, rule in key_collations.items())
    for event, condition, arguments in [
        (
            "BEFORE UPDATE",
            format_key_change(key_collations),
            f"EXISTS (SELECT 1 FROM {source} AS other WHERE {is_equal}), {new_key}",
        ),
        ("AFTER UPDATE", format_key_change(key_collations), f"0, {old_key}"),
        ("AFTER DELETE", "1", f"0, {old_key}"),
    ]:
        yield (
            f"{quote_name(f'{DIGEST_TRIGGER_PREFIX}{table} {event} TRACKER')} {event} ON {source} WHEN {condition} "
            f"BEGIN SELECT stockade_exchange_conflict({arguments}); END"
        )


def format_unique_guard(database: Connection, table: str, key_collations: dict[str, str]) -> Iterator[str]:
    """With a composite primary key, SQLite misses a conflicting row that the DELETE trigger of a REPLACE has kept."""
    if len(key_collations) < 2 or not can_keep_deleted_row(database, table):
        return
    # The key is selected outside the scope of `table`, whose name can shadow NEW.
    aliases = {name: f"stockade_key_{index}" for index, name in enumerate(key_collations)}
    key_query = f"SELECT {', '.join(f'NEW.{name} AS {alias}' for name, alias in aliases.items())}"
    key_condition = " AND ".join(f"{name} = {aliases[name]} COLLATE {rule}" for name, rule in key_collations.items())
    query = """
        SELECT name, sql FROM pragma_index_list(?, 'main') JOIN main.sqlite_schema USING (name)
        WHERE type = 'index' AND "unique" AND origin != 'pk' ORDER BY name
    """
    conditions = []
    for index, statement in database.run_statement(query, table).fetchall():
        expressions, predicate = split_index(statement) if statement else ([], "1")
        rows = f"FROM main.{quote_name(table)} WHERE ({predicate})"
        columns = database.run_statement("SELECT seqno, name, coll FROM pragma_index_xinfo(?, 'main') WHERE key", index)
        terms = [(quote_name(name) if name is not None else expressions[rank], rule) for rank, name, rule in columns]
        comparisons = []
        for term, rule in terms:
            value = f"(SELECT {term} {rows} AND {key_condition})"
            # With only equalities, SQLite would stop at the first row of a UNIQUE index. The planner estimates one row
            # for this IN too, whereas it would prefer any index on a column of `predicate` to a range.
            # Every term needs the IN, because one equality constrains all index columns that repeat its term.
            comparisons.append(f"({term}) COLLATE {quote_name(rule)} IN (+{value})")
        condition = f"(SELECT (SELECT count(*) > 1 {rows} AND {' AND '.join(comparisons)}) FROM ({key_query}))"
        if statement:
            # An earlier message of the block may have dropped the index.
            literal = quote_name(statement, "'")
            condition = f"iif(EXISTS (SELECT 1 FROM main.sqlite_schema WHERE sql = {literal}), {condition}, 0)"
        conditions.append(condition)
    if database.run_statement("SELECT 1 FROM pragma_index_list(?, 'main') WHERE origin != 'pk'", table).fetchall():
        # SQLite overwrites a kept row that has the new primary key, and leaves its index entries.
        yield from format_key_trackers(table, key_collations)
        had_conflict = f"stockade_exchange_conflict(0, {format_key(table, key_collations, 'NEW')})"
        conditions.append(f"iif({format_key_change(key_collations)}, {had_conflict}, 0)")
    cause = f"a DELETE trigger of {table} kept a replaced row, which violates a UNIQUE constraint"
    yield from format_guard("AFTER", table, conditions, cause)


def format_guards(database: Connection, table: str, key_collations: dict[str, str]) -> list[str]:
    """Return the definitions that follow `CREATE TRIGGER`."""
    return [*format_default_guard(database, table), *format_unique_guard(database, table, key_collations)]


def list_corruptible_tables(database: Connection) -> set[str]:
    """Return a superset of the tables that need a guard in the current schema."""
    rows = database.run_statement("SELECT name FROM main.sqlite_schema WHERE type = 'table'").fetchall()
    return {name for (name,) in rows if list_boolean_columns(database, name) or can_keep_deleted_row(database, name)}


def has_corrupt_index(database: Connection, table: str) -> bool:
    ignores_checks = database.read_pragma("ignore_check_constraints")
    database.run_statement("PRAGMA ignore_check_constraints = ON")
    try:
        errors = database.run_statement(f"PRAGMA main.integrity_check({quote_name(table)})").fetchall()
    except sqlite3.OperationalError as error:
        # The table is absent, or an index calls a function that the service has not created on this connection.
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:
            raise
        return False
    finally:
        database.run_statement(f"PRAGMA ignore_check_constraints = {ignores_checks}")
    return any(INDEX_ERROR_PATTERN.match(text) for (text,) in errors)


def find_corrupted_table(database: Connection, committed: Connection, tables: Iterable[str]) -> str | None:
    """Return one of `tables` in which the transaction of `database` has corrupted an index. It reads all their rows."""
    corrupt_tables = (table for table in sorted(tables) if has_corrupt_index(database, table))
    return next((table for table in corrupt_tables if not has_corrupt_index(committed, table)), None)
