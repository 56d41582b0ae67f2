"""Decides whether a configured follower may retain history that the members have pruned.

Invariant: history is `pruned` only if every configured follower has also stated that it lacks it, because any follower
can be an archive. A follower's answers can thus turn `pruned` into `unavailable`, and establish nothing.
Memory: one failure per follower.
"""

from collections.abc import Mapping

from .failures import Failures, ReplicaError


class FollowerAnswers:
    """What the followers have answered without a proof, to one query or for one index of a subscription."""

    def __init__(self, addresses: Mapping[int, str]) -> None:
        self._addresses = addresses
        # The followers that have neither answered `pruned` nor made a negative claim, in the order of `addresses`.
        self.possible_archives = list(addresses)
        self.failures: Failures = {}

    def record_claim(self, follower: int) -> None:
        self.possible_archives = [other for other in self.possible_archives if other != follower]
        self.failures.pop(follower, None)

    def record_failure(self, follower: int, error: ReplicaError) -> None:
        if error.code == "pruned":
            self.record_claim(follower)
        elif follower in self.possible_archives:
            self.failures[follower] = error

    def describe_possible_archives(self) -> str:
        """Return a suffix for an error message. It is empty if no follower may retain the history."""
        return "".join(
            f"; follower {self._addresses[follower]} may retain it: {self.failures.get(follower, 'no answer')}"
            for follower in self.possible_archives
        )
