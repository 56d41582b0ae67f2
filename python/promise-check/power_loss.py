"""Applies the undo log of power_loss.c to the data directory of a killed process."""

import ctypes
import os
import shutil
import struct

LIBC, AT_FDCWD, STATX_BASIC_STATS_AND_BTIME = ctypes.CDLL(None), -100, 0xFFF
HEADER = struct.Struct("<4Q")


def get_file_id(path):
    """Returns the inode number and birth time of `path`, formatted as in power_loss.c."""
    status = ctypes.create_string_buffer(256)
    LIBC.statx(AT_FDCWD, bytes(path), 0, STATX_BASIC_STATS_AND_BTIME, status)
    return "{}-{}.{}".format(*struct.unpack_from("<Q", status, 32), *struct.unpack_from("<qI", status, 80))


def list_unsynced_writes(entry_directory):
    """Returns (offset, previous content, previous size) of each unsynced write, the newest first."""
    names = sorted(os.listdir(entry_directory)) if entry_directory.exists() else []
    synced_name = max((name for name in names if name.endswith(".synced")), default="")
    writes = []
    for name in reversed([name for name in names if name > synced_name]):
        encoding = (entry_directory / name).read_bytes()
        # A truncated entry means that the process was killed before the write began.
        if len(encoding) >= HEADER.size:
            offset, length, previous_size, stored_length = HEADER.unpack_from(encoding)
            if len(encoding) == HEADER.size + stored_length:
                writes.append((offset, encoding[HEADER.size :].ljust(length, b"\0"), previous_size))
    return writes


def clear_undo_log(data_directory, undo_directory):
    """Treats all writes and directory entries as synced."""
    shutil.rmtree(undo_directory, ignore_errors=True)
    undo_directory.mkdir()
    for directory, directory_names, file_names in os.walk(data_directory):
        (undo_directory / f"{os.stat(directory).st_ino}.names").write_text(
            "".join(f"{name}\n" for name in directory_names + file_names)
        )


def drop_unsynced_entries(data_directory, undo_directory, generator, drop_probability):
    """Deletes, with `drop_probability`, each entry that no sync of its directory has covered. Returns their paths."""
    dropped_paths = []
    for directory, directory_names, file_names in os.walk(data_directory):
        list_path = undo_directory / f"{os.stat(directory).st_ino}.names"
        synced_names = set(list_path.read_text().splitlines()) if list_path.exists() else set()
        for name in sorted({*directory_names, *file_names} - synced_names):
            if generator.random() < drop_probability:
                (shutil.rmtree if name in directory_names else os.unlink)(os.path.join(directory, name))
                dropped_paths.append(os.path.relpath(os.path.join(directory, name), data_directory))
    return dropped_paths


def drop_unsynced_writes(data_directory, undo_directory, generator, drop_probability, sector_bytes):
    """Reverts each sector's newest unsynced write with `drop_probability`, and then its previous one, and so on.

    Returns the number of dropped bytes by file name. Truncations and punched holes stay.
    """
    dropped_bytes = {}
    for path in [path for path in data_directory.rglob("*") if path.is_file()]:
        writes, kept_sectors = list_unsynced_writes(undo_directory / get_file_id(path)), set()
        if not writes:
            continue
        with open(path, "r+b") as file:
            size, name = path.stat().st_size, str(path.relative_to(data_directory))
            for offset, content, _ in writes:
                end = min(size, offset + len(content))
                for sector in range(offset // sector_bytes, (end + sector_bytes - 1) // sector_bytes):
                    if sector in kept_sectors or generator.random() >= drop_probability:
                        kept_sectors.add(sector)
                        continue
                    start, stop = max(offset, sector * sector_bytes), min(end, (sector + 1) * sector_bytes)
                    if start < stop:
                        os.pwrite(file.fileno(), content[start - offset : stop - offset], start)
                        dropped_bytes[name] = dropped_bytes.get(name, 0) + stop - start
            if generator.random() < drop_probability:
                file.truncate(min(size, (writes[-1] if drop_probability == 1 else generator.choice(writes))[2]))
    clear_undo_log(data_directory, undo_directory)
    return dropped_bytes
