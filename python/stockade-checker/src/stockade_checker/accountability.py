"""Promise 4: no honest member is expelled, and each other expulsion has evidence that verifies.

An expulsion is a state `disconnected` or `removed` in an honest replica's status at any time, or a certified epoch that
drops a member or replaces its key.
"""

from itertools import pairwise
from pathlib import Path

from .crypto import VerificationError
from .epochs import EpochChain
from .evidence import Finding, verify_evidence_document
from .formats import Member
from .json_encoding import MALFORMED_VALUE_ERRORS
from .records import Evidence, EvidenceEntry, Run, Sample, Status, find_honest_replicas, read_json
from .verdicts import Verdict

EXPELLED_STATES = ("disconnected", "removed")


def verify_entries(verdict: Verdict, chain: EpochChain, entries: list[tuple[int, EvidenceEntry]]) -> set[Finding]:
    findings: dict[str, Finding] = {}
    for observer, entry in entries:
        if entry.document is None:
            continue
        try:
            # All replicas normally serve the same documents.
            key = repr(entry.document)
            if key not in findings:
                findings[key] = verify_evidence_document(chain, entry.document)
            if entry.replica not in (None, findings[key].member.replica):
                raise VerificationError(f"it concerns replica {findings[key].member.replica}")
        except MALFORMED_VALUE_ERRORS as error:
            verdict.add_violation(f"replica {observer} serves invalid evidence about replica {entry.replica}: {error}")
    return set(findings.values())


def check_accountability(directory: Path, run: Run, chain: EpochChain, samples: list[Sample]) -> Verdict:
    verdict = Verdict()
    # (replica, state): the first observation.
    observations: dict[tuple[int, str], str] = {}
    entries: list[tuple[int, EvidenceEntry]] = []
    for sample in samples:
        for member in sample.sanctioned or []:
            observations.setdefault((member.replica, member.state), f"replica {sample.replica} at {sample.time_s:g} s")
    for observer, replica_directory in find_honest_replicas(directory, run).items():
        for member in read_json(replica_directory / "status.json", Status).members:
            observations.setdefault((member.replica, member.state), f"the final status of replica {observer}")
        evidence = read_json(replica_directory / "evidence.json", Evidence)
        entries += [(observer, entry) for entry in evidence.proofs + evidence.sanctions + evidence.ended_demotions]
        for entry in evidence.sanctions:
            if entry.replica is not None and entry.state is not None:
                observations.setdefault((entry.replica, entry.state), f"the evidence of replica {observer}")
    findings = verify_entries(verdict, chain, entries)
    proven_faulty = {finding.member for finding in findings if finding.permits_expulsion()}
    for replica in sorted({member.replica for member in proven_faulty} - run.hostile):
        verdict.add_violation(f"valid evidence proves a fault of honest replica {replica}")

    expelled: set[int] = set()

    def check_expulsion(replica: int, state: str, source: str, incarnations: set[Member]) -> None:
        if state == "removed" and replica in run.removed_by_operators:
            return
        expelled.add(replica)
        if replica not in run.hostile:
            verdict.add_violation(f"honest replica {replica} is {state} according to {source}")
        elif not incarnations & proven_faulty:
            verdict.add_violation(f"replica {replica} is {state} according to {source}, without evidence to expel it")

    for (replica, state), source in observations.items():
        if state in EXPELLED_STATES:
            incarnations = {members[replica] for members in chain.members if replica in members}
            check_expulsion(replica, state, source, incarnations)
    for number, (old_members, new_members) in enumerate(pairwise(chain.members), 1):
        for replica, old_member in old_members.items():
            if replica not in new_members or new_members[replica].public_key != old_member.public_key:
                check_expulsion(replica, "removed", f"epoch {number}", {old_member})

    demoted = sorted(replica for replica, state in observations if state == "demoted")
    verdict.is_exercised = bool(observations and (run.hostile or run.faults or findings))
    verdict.notes.append(
        f"hostile {sorted(run.hostile)}, expelled {sorted(expelled)}, demoted {demoted}, "
        f"{len(findings)} findings verified, {len(run.faults)} faults"
    )
    return verdict
