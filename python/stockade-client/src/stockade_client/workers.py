"""Daemon threads that are reused, since starting one takes as long as a small read.

Invariant: a job never waits for another. Unlike those of `ThreadPoolExecutor`, the threads do not delay the exit.
Memory: one thread per job that ran concurrently within the last IDLE_TIMEOUT_S.
"""

import os
import sys
import threading
from collections.abc import Callable
from queue import Empty, Queue

IDLE_TIMEOUT_S = 5.0

Job = Callable[[], None]

# The job queue of each idle thread. Whoever removes a queue from the list decides its thread's next step.
_idle_queues: list[Queue[Job]] = []
if sys.platform != "win32":
    os.register_at_fork(after_in_child=_idle_queues.clear)


def start_job(job: Job) -> None:
    try:
        jobs = _idle_queues.pop()
    except IndexError:
        jobs = Queue()
        threading.Thread(target=_run_jobs, args=(jobs,), name="stockade-call", daemon=True).start()
    jobs.put(job)


def _run_jobs(jobs: Queue[Job]) -> None:
    while True:
        try:
            jobs.get(timeout=IDLE_TIMEOUT_S)()
        except Empty:
            try:
                _idle_queues.remove(jobs)
            except ValueError:
                continue
            return
        _idle_queues.append(jobs)
