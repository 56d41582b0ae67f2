"""Records how `histories.tar.gz` was made. Never run it with a later library than the one that it names.

    PYTHONPATH=..:SOURCE_OF_66b9789 python create_histories.py 1 DIRECTORY 12
    PYTHONPATH=..:SOURCE_OF_96fea77 python create_histories.py 2 DIRECTORY 12
    tar -czf histories.tar.gz --owner=0 --group=0 -C DIRECTORY .

The arguments are the database format, the output directory and the number of seeds. Each history has a database, and a
JSON file with its schema, height, snapshot and digest. Format 2 also has later blocks, with their outcomes.

rows:      Format 1, in which messages only write rows.
changes:   Format 1, in which messages also change objects. Its snapshots and digest omit those changes.
recorded:  Format 2, in which messages change objects. Every third one has a part of a block.
converted: A copy of `changes` that format 2 has converted and continued.
"""

import contextlib
import io
import json
import random
import sqlite3
import sys
import tempfile
from pathlib import Path

from sql_histories import ROLLBACK_CONFLICT, STOP_PAYLOAD, SqlService, create_messages, generate_block, generate_schema

from stockade_service.state import State

database_format, output_directory, seed_count = int(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])


def encode_snapshot(state):
    if database_format == 2:
        return b"".join(state.stream_snapshot())
    state.write_snapshot(output := io.BytesIO())
    return output.getvalue()


def copy_database(source_path, target_path):
    with contextlib.closing(sqlite3.connect(source_path)) as source:
        source.backup(target := sqlite3.connect(target_path))
        target.close()


def write_history(kind, seed, path):
    generator, height = random.Random(seed), 0
    statements = generate_schema(generator, has_foreign_keys=kind == "recorded" and seed % 2)
    if kind == "converted":
        copy_database(output_directory / f"changes-{seed}.db", path)
        generator, height = random.Random(-seed - 1), 11
    state = State(SqlService(statements), path)
    for _ in range(10):
        block = generate_block(generator, {"rows": 0, "recorded": 0.4}.get(kind, 0.15))
        state.apply_block(height := height + 1, create_messages(block))
        if generator.random() < 0.3:
            state = State(SqlService(statements), path)
            if kind != "converted":
                state.restore_snapshot(height, io.BytesIO(encode_snapshot(state)))
    state = State(SqlService(statements), path)
    history = {"statements": statements, "height": height + 1, "blocks": []}
    history["digest"] = state.apply_block(height + 1, []).state_digest.hex()
    history["snapshot"] = encode_snapshot(state).decode()
    if kind == "recorded" and seed % 3 == 0:
        lost_block = [*generate_block(generator, 0.6), ROLLBACK_CONFLICT, STOP_PAYLOAD]
        with contextlib.suppress(InterruptedError):
            state.apply_block(height + 2, create_messages(lost_block))
    copy_database(path, output_directory / f"{kind}-{seed}.db")
    for later_height in range(height + 2, height + 10) if database_format == 2 else ():
        block = generate_block(generator, 0.4) if history["blocks"] else []
        results, digest, _ = state.apply_block(later_height, create_messages(block))
        history["blocks"].append([block, [result.decode() for result in results], digest.hex()])
    (output_directory / f"{kind}-{seed}.json").write_text(json.dumps(history))


output_directory.mkdir(exist_ok=True)
for history_kind in {1: ["rows", "changes"], 2: ["recorded", "converted"]}[database_format]:
    for history_seed in range(seed_count):
        with tempfile.TemporaryDirectory() as directory:
            write_history(history_kind, history_seed, Path(directory) / "database")
