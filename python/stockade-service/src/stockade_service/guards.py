"""Temporary triggers that abort an UPDATE with which SQLite would corrupt an index, so that no restore could create it.

Invariant: they depend only on the committed schema, so every replica aborts the same statements.
"""

from collections.abc import Iterator

from .column_defaults import list_boolean_columns
from .connection import DIGEST_TRIGGER_PREFIX, Connection, quote_name
from .tokens import normalize_statement, split_index

GUARD_ERROR_PREFIX = "stockade-service refuses this UPDATE: "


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


def format_unique_guard(database: Connection, table: str, key_collations: dict[str, str]) -> Iterator[str]:
    """With a composite primary key, SQLite misses a conflicting row that the DELETE trigger of a REPLACE has kept."""
    if len(key_collations) < 2 or not can_keep_deleted_row(database, table):
        return
    # A rename would leave the old name of `table` in the guard, and the next UPDATE would fail its block.
    if database.read_pragma("legacy_alter_table"):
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
    cause = f"a DELETE trigger of {table} kept a replaced row, which violates a UNIQUE constraint"
    yield from format_guard("AFTER", table, conditions, cause)


def format_guards(database: Connection, table: str, key_collations: dict[str, str]) -> list[str]:
    """Return the definitions that follow `CREATE TRIGGER`."""
    return [*format_default_guard(database, table), *format_unique_guard(database, table, key_collations)]
