import threading
import time
from queue import SimpleQueue

from stockade_client import workers


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.001)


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
    wait_until(lambda: len(workers._idle_queues) >= 8)
    existing = set(threading.enumerate())
    monkeypatch.setattr(workers, "IDLE_TIMEOUT_S", 0.01)
    used = run_jobs()
    assert len(used) == 8
    assert used <= existing
    wait_until(lambda: not any(thread.is_alive() for thread in used))
