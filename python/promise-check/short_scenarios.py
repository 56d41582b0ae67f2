"""The scenarios that `.ci/test` runs. Each step waits for a condition, so they also work on a loaded machine."""

import asyncio

from stockade_test_support import TIMEOUT_S

from scenarios import TWO_FOLLOWERS, register_scenario

SHORT_SETTINGS = {"checks_timing": False, "max_lifetime_ms": 180000, "large_scale": 0, "snapshot_padding_bytes": 0}


async def repeat_request(run, send_request, expected_result):
    deadline = run.group.get_time() + TIMEOUT_S
    while (reply := await send_request())["result"] != expected_result:
        if run.group.get_time() > deadline:
            raise TimeoutError(f"no result {expected_result!r} within {TIMEOUT_S} s: {reply}")
        await asyncio.sleep(0.1)
    return reply


async def save_new_message(run, replica):
    """Each attempt has its own message. Returns the reply with the receipt."""
    workload = run.workload

    def submit_message():
        return workload.submit_message(replica, workload.create_message(10, 120000, is_once=False, allows_retry=False))

    return await repeat_request(run, submit_message, "saved")


@register_scenario(**SHORT_SETTINGS, has_service=True, followers=TWO_FOLLOWERS[:1], load_scale=0.1)
async def run_baseline(run):
    """No fault. The record has every kind of reply that mutations.py edits."""
    workload, replica = run.workload, run.group.replicas[0]
    await save_new_message(run, replica)
    # The result of an id with a first byte below 3 can be empty or too large.
    while (reply := await save_new_message(run, replica))["id"] < "03":
        pass
    index = reply["index"]
    await repeat_request(run, lambda: workload.read_result(replica, index), "result")
    await repeat_request(run, lambda: workload.query_service(replica), "answer")
    await repeat_request(run, lambda: workload.read_page(replica, 0, 10, uses_json=True), "page")
    if not await run.wait_until(lambda: min(workload.subscribed_indexes) > index, TIMEOUT_S):
        raise TimeoutError(f"the subscriptions are at {workload.subscribed_indexes}, expected above {index}")


@register_scenario(**SHORT_SETTINGS, has_service=True, has_power_loss=True, followers=TWO_FOLLOWERS[:1], load_scale=0.1)
async def run_short_faults(run):
    """Cuts off the leader, then pauses a member, and then cuts the power of all nodes on a receipt."""
    group, isolated = run.group, run.get_leader()
    others = [replica for replica in run.list_members() if replica is not isolated]
    pairs = group.add_partition([isolated.slot], [replica.slot for replica in others])
    await save_new_message(run, others[0])
    group.remove_partition(pairs)
    group.set_paused(others[0], True)
    await save_new_message(run, isolated)
    group.set_paused(others[0], False)
    await save_new_message(run, others[0])
    await group.cut_power(group.list_nodes(), run.generator)
    for node in group.list_nodes():
        group.start_replica(node)


@register_scenario(**SHORT_SETTINGS, load_scale=0, has_audit=False)
async def run_planted_rollback(run):
    """A planted fault: all disks return to one earlier state, so a saved message is lost. The checker must fail."""
    group, replicas = run.group, run.list_members()
    await save_new_message(run, replicas[0])
    await asyncio.gather(*map(group.stop_replica, replicas))
    for replica in replicas:
        await group.create_backup(replica)
        group.start_replica(replica)
    await save_new_message(run, replicas[0])
    await run.restart_replicas(replicas, "stale")
    await save_new_message(run, replicas[0])


@register_scenario(
    **SHORT_SETTINGS, load_scale=0, has_audit=False, has_power_loss=True, ignores_sync=True, entry_loss_probability=0
)
async def run_planted_ignored_sync(run):
    """A planted fault: syncs stop having an effect, and all members lose power. The checker must fail."""
    group, replicas = run.group, run.list_members()
    await save_new_message(run, replicas[0])
    for replica in replicas:
        (replica.undo_directory / "ignores_sync").touch()
    await save_new_message(run, replicas[0])
    await group.cut_power(replicas, run.generator)
    for replica in replicas:
        group.start_replica(replica)
    await save_new_message(run, replicas[0])
