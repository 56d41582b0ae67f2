"""Promise 3: each honest replica's memory and bandwidth per peer stay under fixed caps."""

from .records import Run, Sample
from .verdicts import Verdict


def check_resources(run: Run, samples: list[Sample]) -> Verdict:
    verdict = Verdict(is_exercised=bool(samples))
    for replica in sorted(run.audited - {sample.replica for sample in samples}):
        verdict.add_violation(f"audited replica {replica} has no sample")
    for name, limit in (("rss_bytes", run.limits.max_rss_bytes), ("peer_bytes_per_s", run.limits.max_peer_bytes_per_s)):
        peaks: dict[int, tuple[int, float]] = {}
        for sample in samples:
            value = getattr(sample, name)
            if value is not None and value > peaks.get(sample.replica, (-1,))[0]:
                peaks[sample.replica] = value, sample.time_s
        for replica, (value, time_s) in sorted(peaks.items()):
            if value > limit:
                verdict.add_violation(f"replica {replica} has {name} {value} at {time_s:g} s, above the cap {limit}")
        verdict.notes.append(
            f"peak {name} {max(peaks.values())[0]} of {limit}, with {len(run.hostile)} hostile members"
            if peaks
            else f"{name} was not measured"
        )
    return verdict
