"""The encoding of rows that snapshots and the digest share: one JSON array with the table's name and the values."""

import functools
import json
from collections.abc import Iterable, Iterator

from .connection import LOCAL_TABLES, SCHEMA_TABLE, Connection, quote_name

Value = int | float | str | bytes | None
# The values of `hidden` in `pragma_table_xinfo` for generated columns.
VIRTUAL_COLUMN, STORED_COLUMN = 2, 3
# A row with this name corrects the STORED generated columns of an earlier row, which a restore has computed again.
# It has the name of the table, and the values of all its stored columns. No table can have this name.
CORRECTION_NAME = "sqlite_generated_values"
ROW_DECODER = json.JSONDecoder(object_hook=lambda value: bytes.fromhex(value["hex"]))


def read_columns(database: Connection) -> dict[str, list[str]]:
    """Return the quoted column names of each table of the state: `SCHEMA_TABLE`, and then the others by name."""
    query = "SELECT name, wr FROM pragma_table_list WHERE schema = 'main' AND type != 'view' ORDER BY name != ?, name"
    columns = {}
    for table, is_without_rowid in database.run_statement(query, SCHEMA_TABLE).fetchall():
        if table in LOCAL_TABLES or table.startswith("sqlite_"):
            continue
        if not is_without_rowid:
            raise ValueError(f"table {table!r} must be WITHOUT ROWID, because snapshots do not keep row ids")
        names = database.run_statement("SELECT name FROM pragma_table_info(?, 'main')", table)
        columns[table] = [quote_name(name) for (name,) in names]
    return columns


def read_stored_columns(database: Connection, table: str) -> dict[str, bool]:
    """Return the quoted name of each column that is not virtual, and whether it is generated."""
    query = "SELECT name, hidden FROM pragma_table_xinfo(?, 'main') WHERE hidden != ?"
    return {quote_name(name): bool(hidden) for name, hidden in database.run_statement(query, table, VIRTUAL_COLUMN)}


def read_key_collations(database: Connection, table: str) -> dict[str, str]:
    """Return the collation of each column of the primary key. All names are quoted."""
    query = """
        SELECT info.name, coll FROM pragma_index_list(?, 'main') AS list, pragma_index_xinfo(list.name, 'main') AS info
        WHERE origin = 'pk' AND key ORDER BY seqno
    """
    return {quote_name(name): quote_name(collation) for name, collation in database.run_statement(query, table)}


def format_expressions(columns: list[str], row_name: str) -> str:
    """Return the SQL for `encode_row`'s values. `sqlite3` refuses TEXT that is not UTF-8, so TEXT is passed as bytes,
    and a BLOB as its hexadecimal string."""
    return ", ".join(
        f"CASE typeof({name}) WHEN 'text' THEN CAST({name} AS BLOB) WHEN 'blob' THEN hex({name}) ELSE {name} END"
        for name in (f"{row_name}.{column}" for column in columns)
    )


def format_text_cast(parameter: str) -> str:
    """Return the SQL for the TEXT whose stored bytes are bound. `substr` gives a BLOB the encoding of the database."""
    return f"CAST(ifnull(substr({parameter}, 1), '') AS TEXT)"


def convert_value(value: Value) -> object:
    if isinstance(value, bytes):
        return value.decode(errors="surrogateescape")
    return {"hex": value.lower()} if isinstance(value, str) else value


def encode_row(table: str, *values: Value) -> bytes:
    """`values` are the results of `format_expressions`."""
    return json.dumps([table, *map(convert_value, values)]).encode()


def encode_correction(table: str, *values: Value) -> bytes:
    """`values` are the results of `format_expressions` for `read_stored_columns`."""
    return json.dumps([CORRECTION_NAME, table, *map(convert_value, values)]).encode()


def select_stored_rows(database: Connection, table: str) -> Iterator[tuple[Value, ...]]:
    """Return the arguments of `encode_correction` for all rows, in the order of the primary key."""
    expressions = format_expressions(list(read_stored_columns(database, table)), "source")
    order = ", ".join(f"source.{name} COLLATE {own}" for name, own in read_key_collations(database, table).items())
    return database.run_statement(f"SELECT {expressions} FROM main.{quote_name(table)} AS source ORDER BY {order}")


def encode_table(database: Connection, table: str, columns: list[str]) -> Iterator[bytes]:
    """Sorts the rows, since the database file itself differs between replicas."""
    query = (
        f"SELECT {format_expressions(columns, 'source')} FROM main.{quote_name(table)} AS source "
        f"ORDER BY {', '.join(f'source.{column}' for column in columns)}"
    )
    return (encode_row(table, *row) for row in database.run_statement(query))


def decode_row(line: bytes) -> tuple[str, list[Value]]:
    table, *values = ROW_DECODER.decode(line.decode())
    return table, values


def decode_text(database: Connection, value: Value) -> str:
    """Return the characters of a TEXT value of `decode_row`, which has the bytes that `database` stores."""
    return str(value).encode(errors="surrogateescape").decode(str(database.read_pragma("encoding")))


def format_placeholders(value_types: Iterable[type]) -> list[str]:
    return [format_text_cast("?") if value_type is str else "?" for value_type in value_types]


def list_parameters(values: list[Value]) -> list[Value]:
    return [value.encode(errors="surrogateescape") if isinstance(value, str) else value for value in values]


@functools.lru_cache
def format_insert(table: str, *value_types: type) -> str:
    """ABORT overrides the table's conflict clauses, which could skip the row or end the transaction."""
    return f"INSERT OR ABORT INTO main.{quote_name(table)} VALUES ({', '.join(format_placeholders(value_types))})"


def insert_row(database: Connection, table: str, values: list[Value]) -> None:
    database.run_statement(format_insert(table, *map(type, values)), *list_parameters(values))
