"""The service model: whatever happens to a copy, it refuses to open or equals a copy to which nothing happens."""

import contextlib
import io
import random
import sqlite3

import pytest
from sql_histories import (
    LIST_OBJECTS,
    ROLLBACK_CONFLICT,
    STOP_PAYLOAD,
    SqlService,
    create_messages,
    generate_block,
    generate_definition,
    generate_schema,
)
from test_state import encode_snapshot

from stockade_service.state import State

BLOCK_COUNT = 25


def dump_database(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        return database.serialize()


def describe_state(state):
    return encode_snapshot(state), state.answer_query(LIST_OBJECTS.encode()), state.describe_runtime()


def edit_whitespace(statements):
    return [text if "VIEW" in text else text.replace(" (", " -- edited\n(  ", 1) for text in statements]


def edit_schema(generator, statements):
    """The last five statements create indexes, views and triggers."""
    edited, index = list(statements), generator.randrange(-5, 0)
    match generator.choice(["whitespace", "gain", "lose", "reorder", "case", "constraint"]):
        case "whitespace":
            return edit_whitespace(statements)
        case "gain":
            kind = generator.choice(["index", "index", "view", "trigger"])
            edited.insert(index, generate_definition(generator, kind, f"{kind}_3"))
        case "lose":
            del edited[index]
        case "reorder":
            edited.append(edited.pop(index))
        case "case":
            edited[index] = edited[index].replace(" ON ", " on ").replace(" FROM ", " from ")
        case "constraint":
            edited[-6] = edited[-6].replace("second)", "second NOT NULL)")
    return edited


class Copy:
    def __init__(self, path, statements):
        self.path, self.statements = path, statements
        self.state = State(SqlService(statements), path)

    def restart(self, statements):
        expected_bytes = dump_database(self.path)
        try:
            self.state, self.statements = State(SqlService(statements), self.path), statements
        except ValueError:
            assert statements != self.statements, "an unedited schema was refused"
            assert dump_database(self.path) == expected_bytes, "a refusal changed the database"
            self.state = State(SqlService(self.statements), self.path)

    def apply_lost_block(self, height, block):
        """Commit a part of a block that a recovery then replaces."""
        with pytest.raises(InterruptedError):
            self.state.apply_block(height, create_messages(["SELECT 'lost'", *block, ROLLBACK_CONFLICT, STOP_PAYLOAD]))


@pytest.mark.parametrize("seed", range(40))
def test_copy_refuses_to_open_or_equals_an_undisturbed_copy(tmp_path, seed):
    generator = random.Random(seed)
    statements = generate_schema(generator, has_foreign_keys=seed % 2)
    reference, copy = (Copy(tmp_path / name, statements) for name in ("reference", "copy"))
    blocks, events = [], []
    for height in range(1, BLOCK_COUNT + 1):
        events.append(event := generator.choice(["none", "restart", "edit", "restore", "reset", "replay", "undo"]))
        if event in ("reset", "replay"):
            copy = Copy(tmp_path / f"copy-{height}", generator.choice([statements, edit_whitespace(statements)]))
        if event in ("reset", "restore"):
            copy.state.restore_snapshot(height - 1, io.BytesIO(encode_snapshot(reference.state)))
        elif event == "replay":
            for replayed_height, block in enumerate(blocks, 1):
                copy.state.apply_block(replayed_height, create_messages(block))
        elif event == "undo":
            copy.apply_lost_block(height, generate_block(generator, schema_change_share=0.6))
        if event == "edit":
            copy.restart(edit_schema(generator, statements))
        elif event == "restart" or generator.random() < 0.1:
            copy.restart(copy.statements)
        blocks.append([*generate_block(generator, schema_change_share=0.4), LIST_OBJECTS])
        expected, actual = (own.state.apply_block(height, create_messages(blocks[-1])) for own in (reference, copy))
        assert actual == expected, f"events {events}, block {blocks[-1]}"
        assert describe_state(copy.state) == describe_state(reference.state), f"events {events}"
