import threading
import time
from queue import SimpleQueue

from stockade_test_support import wait_until

from stockade_client import workers
from stockade_client.calls import CallSet


def test_jobs_run_concurrently_and_idle_threads_are_reused_and_then_end(monkeypatch):
    monkeypatch.setattr(workers, "IDLE_TIMEOUT_S", 60)
    barrier, threads = threading.Barrier(8, timeout=60), SimpleQueue()

    def run_job():
        barrier.wait()
        threads.put(threading.current_thread())

    def run_jobs():
        for _ in range(8):
            workers.start_job(run_job)
        return {threads.get(timeout=60) for _ in range(8)}

    run_jobs()
    wait_until("the threads are idle", lambda: len(workers._idle_queues) >= 8, 60)
    existing = set(threading.enumerate())
    monkeypatch.setattr(workers, "IDLE_TIMEOUT_S", 0.01)
    used = run_jobs()
    assert len(used) == 8
    assert used <= existing
    wait_until("the threads have ended", lambda: not any(thread.is_alive() for thread in used), 60)


def test_timeout_that_expires_before_the_wait_begins_does_not_block():
    """`SimpleQueue.get` of CPython 3.11 then waits without a timeout."""

    def poll_results():
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            CallSet(int).receive_result(1e-9)

    thread = threading.Thread(target=poll_results, daemon=True)
    thread.start()
    thread.join(60)
    assert not thread.is_alive()
