"""Detects a delete that `RAISE(IGNORE)` suppresses during the update of a row, from the order of trigger events."""

from dataclasses import dataclass


@dataclass
class DeleteTracker:
    """The events of one table. A write is pending from its BEFORE to its AFTER event, and stays so if ignored."""

    pending_delete_count: int = 0
    pending_update_count: int = 0
    # `pending_delete_count` at the last BEFORE UPDATE, and its minimum at those since no update was pending.
    last_start_count: int = 0
    min_start_count: int = 0
    has_ambiguous_update: bool = False

    def record_event(self, event: str) -> bool:
        """Return whether `event` ends an update during which a delete was certainly suppressed."""
        if event == "BEFORE DELETE":
            self.pending_delete_count += 1
        elif event == "AFTER DELETE":
            self.pending_delete_count -= 1
        elif event == "BEFORE UPDATE":
            self.last_start_count = self.pending_delete_count
            if not self.pending_update_count or self.last_start_count < self.min_start_count:
                self.min_start_count = self.last_start_count
            self.pending_update_count += 1
        elif self.pending_update_count:
            self.pending_update_count -= 1
            if self.pending_delete_count > self.min_start_count:
                if not self.pending_update_count or self.pending_delete_count > self.last_start_count:
                    return True
                # The events do not show whether the outer or the nested update has ended.
                self.has_ambiguous_update = True
        return False

    def needs_integrity_check(self) -> bool:
        """Return whether an update may have had a suppressed delete that `record_event` did not report."""
        # FAIL in a foreign key action keeps the updated row and skips its AFTER event.
        may_lack_event = self.pending_update_count > 0 and self.pending_delete_count > self.min_start_count
        return self.has_ambiguous_update or may_lack_event
