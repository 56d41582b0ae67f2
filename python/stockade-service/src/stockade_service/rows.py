"""The encoding of rows that snapshots and the digest share: one JSON array with the table's name and the values."""

import json
from collections.abc import Iterator

from .connection import LOCAL_TABLES, SCHEMA_TABLE, Connection, quote_name

Value = int | float | str | bytes | None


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


def encode_table(database: Connection, table: str, columns: list[str]) -> Iterator[bytes]:
    """Sorts the rows, since the database file itself differs between replicas."""
    query = (
        f"SELECT {format_expressions(columns, 'source')} FROM main.{quote_name(table)} AS source "
        f"ORDER BY {', '.join(f'source.{column}' for column in columns)}"
    )
    return (encode_row(table, *row) for row in database.run_statement(query))


def decode_row(line: bytes) -> tuple[str, list[Value]]:
    table, *values = json.loads(line, object_hook=lambda value: bytes.fromhex(value["hex"]))
    return table, values


def decode_text(database: Connection, value: Value) -> str:
    """Return the characters of a TEXT value of `decode_row`, which has the bytes that `database` stores."""
    return str(value).encode(errors="surrogateescape").decode(str(database.read_pragma("encoding")))


def insert_row(database: Connection, table: str, values: list[Value]) -> None:
    placeholders = ", ".join(format_text_cast("?") if isinstance(value, str) else "?" for value in values)
    parameters = (value.encode(errors="surrogateescape") if isinstance(value, str) else value for value in values)
    database.run_statement(f"INSERT INTO main.{quote_name(table)} VALUES ({placeholders})", *parameters)
