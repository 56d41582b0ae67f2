"""The result of checking one promise. Memory is bounded: violations beyond the first few are only counted."""

from dataclasses import dataclass, field

MAX_LISTED_VIOLATIONS = 10
PROMISES = ["durability", "performance", "resources", "accountability", "overload"]


@dataclass
class Verdict:
    # False if the records contain no situation in which the promise could have been broken.
    is_exercised: bool = False
    notes: list[str] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
    violation_count: int = 0

    def add_violation(self, message: str) -> None:
        self.violation_count += 1
        if len(self.violations) < MAX_LISTED_VIOLATIONS:
            self.violations.append(message)

    def merge_verdict(self, label: str, other: "Verdict") -> None:
        self.is_exercised |= other.is_exercised
        self.notes += [f"{label}: {note}" for note in other.notes]
        self.violations += [f"{label}: {violation}" for violation in other.violations]
        self.violation_count += other.violation_count

    def get_status(self) -> str:
        if self.violation_count:
            return "violated"
        return "held" if self.is_exercised else "not_exercised"
