#!/usr/bin/env python3
"""Lists the tuning constants of dissemination and leader monitoring, and fails if there are more than MAX_COUNT.

Usage: count_tuning_constants.py

These count, in the files of SCOPE without their tests and comments:
- each named constant that they define or use, directly or through another one, and whose definition holds a number.
  A tuple or an array counts once per element. A constant without a number is derived;
- each number in an expression, and a fraction such as `5 / 4` once.

NEUTRAL numbers count only as the whole value of a constant or of a duration. Since a factor of 2 can be a choice as
well as a count of hops, lanes or ends of a link, the output also states how many there are.

FORMAT_CONSTANTS do not count. A named constant that counts must stand in its crate's `tuning.rs`.
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

# The current count, so that it cannot grow unnoticed. The goal is 60; see journal/tuning-constants.md.
MAX_COUNT = 82
CRATES = Path(__file__).resolve().parent.parent

# Outside the scope: block validity, the proposal budget and admission, the clock, recovery and accountability.
SCOPE = {
    "stockade-gossip": ["**/*.rs"],
    "stockade-consensus": [
        "leader/*.rs",
        "echo_times.rs",
        "orderer/repair.rs",
        "body_store.rs",
        "peers.rs",
        "timing.rs",
        "peak.rs",
        "load_meter.rs",
        "slice_timeout.rs",
    ],
    "stockade-replica": [
        "cadence.rs",
        "overdue.rs",
        "overdue_offers.rs",
        "own_lanes/forwarding.rs",
        "own_lanes/mod.rs",
        "own_lanes/sealing.rs",
        "status_sender.rs",
    ],
}
# Field arithmetic, SIMD kernels and cache blocking, whose numbers change neither a frame nor a decision.
ARITHMETIC = re.compile(r"coding/(engine|stripes)")
# Tags, sizes of encodings, units and the hash kernel's width: the format or the instruction set fixes them.
FORMAT_CONSTANTS = re.compile(
    r"\w+_TAG|\w*HEADER_BYTES|HASH_BYTES|HASH_LANE_COUNT|SYMBOL_ALIGNMENT_BYTES|\w+_PER_TOKEN"
)
# Defined or used in a file of SCOPE, for a rule that is outside it.
OTHER_RULES = {
    "admission": {
        "MAX_UNMEASURED_GROUP_BYTES",
        "BULK_TRANSFER_ALLOWANCE",
        "MAX_BULK_BURST",
        "MAX_DEFERRAL",
        "LEADER_LINK_TIMEOUT",
        "MIN_RETRY_DELAY",
        "MAX_SERVICE_STATEMENT_GAP",
        "SERVICE_STATEMENT_LIFETIME",
    },
    "proposal budget": {
        "IDLE_BLOCK_INTERVAL",
    },
    "block validity": {"MAX_PIPELINE_DEPTH", "MAX_ADVANCE_BYTES"},
}
NEUTRAL = {0, 1, 2, 1_000, 1_000_000}

DEFINITION = re.compile(
    r"\bconst ([A-Z_][A-Z_0-9]*): (?:\[[^]]*\]|[^=;])+=\s*((?:\[[^]]*\]|[^;])+);"
)
INTEGER = r"\d[\d_]*(?:\.\d+)?(?:[uif]\d+|usize)?"
NUMBER = re.compile(
    rf"(?<![\w.]){INTEGER}(?: (?:/|<<) {INTEGER})?(?!\w)|(?<=\.\.){INTEGER}"
)
FACTOR_OF_TWO = re.compile(r"(?<![\w.])2 \*|[*/] 2\b|_mul\(2\)")


@dataclass(frozen=True, order=True)
class Constant:
    path: Path
    text: str
    count: int
    is_named: bool


def read_code(path: Path) -> str:
    code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", path.read_text())[0]
    return re.sub(r'//.*|"(?:\\.|[^"\\\n])*"', "", code)


def find_numbers(code: str, neutral: set[int]) -> list[str]:
    def is_neutral(number: str) -> bool:
        operands = re.split(r" (?:/|<<) ", re.sub(r"[uif]\d+|usize|_", "", number))
        return all(float(operand) in neutral for operand in operands)

    return [number for number in NUMBER.findall(code) if not is_neutral(number)]


def list_paths(crate: str) -> set[Path]:
    source = CRATES / crate / "src"
    paths = {path for pattern in SCOPE[crate] for path in source.glob(pattern)}
    return {
        path
        for path in paths
        if "tests" not in path.name and not ARITHMETIC.search(str(path))
    }


def list_constants(crate: str) -> Iterator[Constant]:
    source, paths = CRATES / crate / "src", list_paths(crate)
    definitions: dict[str, tuple[Path, str]] = {}
    for path in [*source.glob("tuning.rs"), *paths]:
        definitions |= {
            name: (path, value) for name, value in DEFINITION.findall(read_code(path))
        }
    names: set[str] = set()
    for path in paths:
        code = read_code(path)
        names |= set(re.findall(r"\w+", code)) & definitions.keys()
        for line in DEFINITION.sub("", code).splitlines():
            if numbers := find_numbers(line, NEUTRAL):
                yield Constant(path, line.strip(), len(numbers), is_named=False)
    pending = list(names)
    while pending:
        used = (
            set(re.findall(r"\w+", definitions[pending.pop()][1])) & definitions.keys()
        ) - names
        names |= used
        pending += used
    exempt = (
        set().union({"_"}, *OTHER_RULES.values())
        if crate != "stockade-gossip"
        else {"_"}
    )
    for name in names - exempt:
        path, value = definitions[name]
        is_literal = re.fullmatch(r"(?:[\w:]+\()?[\d_.]+\)?", value)
        if (
            numbers := find_numbers(value, {0} if is_literal else NEUTRAL)
        ) and not FORMAT_CONSTANTS.fullmatch(name):
            yield Constant(
                path,
                name,
                len(numbers) if value[0] in "([" and "," in value else 1,
                is_named=True,
            )


def main() -> int:
    total_count, misplaced_count = 0, 0
    for crate in SCOPE:
        constants = sorted(list_constants(crate))
        crate_count = sum(constant.count for constant in constants)
        total_count += crate_count
        factor_count = sum(
            len(FACTOR_OF_TWO.findall(read_code(path))) for path in list_paths(crate)
        )
        print(f"{crate}: {crate_count}, and {factor_count} factors of 2")
        for constant in constants:
            is_misplaced = constant.is_named and constant.path.name != "tuning.rs"
            misplaced_count += is_misplaced
            path = constant.path.relative_to(CRATES / crate / "src")
            print(
                f"  {constant.count} {path}: {constant.text}{' (belongs in tuning.rs)' * is_misplaced}"
            )
    print(
        f"total: {total_count} of at most {MAX_COUNT}; {misplaced_count} named outside tuning.rs"
    )
    return int(total_count > MAX_COUNT or misplaced_count > 0)


if __name__ == "__main__":
    sys.exit(main())
