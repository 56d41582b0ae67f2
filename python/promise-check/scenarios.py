"""The faults, waits and final audit of one run. Each scenario is a coroutine that receives a Run."""

import asyncio
import json
import re
import shutil
import signal

from stockade_test_support import TIMEOUT_S

from group import DAMAGE_METHODS, Replica
from power_loss import clear_undo_log
from slots import FIRST_FOLLOWER_SLOT, TWIN_SLOT
from workload import Refusal

DEFAULT_SETTINGS = {
    "member_count": 4,
    "retention_s": None,
    "has_service": False,
    "interval_blocks": 128,
    "delay_s": 0.002,
    "max_lifetime_ms": 12000,
    "snapshot_padding_bytes": 1 << 20,
    "load_scale": 1,
    "parameters": {},
    "configuration": {},
    "duration_s": 60,
    "large_scale": 1,
    "background_rate": 0,
    "background_bytes": 100,
    "faults": None,
    "fault_gap_s": 2,
    "round_count": 3,
    "recovery_timeout_s": 90,
    "approval_timeout_s": 4,
    "damage_methods": None,
    "forces_additions": False,
    "archive_slots": [],
    "previous_binary": None,
    "upgrade_order": "simultaneous",
    "followers": [],
    "has_power_loss": False,
    "max_sync_delay_us": 8000,
    "ignores_sync": False,
    "entry_loss_probability": 0.5,
    "requires_busy": False,
    "checks_timing": True,
    "has_audit": True,
    "has_library_client": False,
    "slow_sync": False,
    "clock_offsets_s": None,
    "clock_steps_s": None,
    "service_store_interval_blocks": 50,
    "repeatable_block_count": 0,
}
# An archive without a service, and a follower with a service that copies from it.
TWO_FOLLOWERS = [{}, {"has_service": True, "upstream_slots": [FIRST_FOLLOWER_SLOT]}]
SCENARIOS = {}


def register_scenario(**settings):
    def add_scenario(function):
        SCENARIOS[function.__name__.removeprefix("run_")] = (function, settings)
        return function

    return add_scenario


class Run:
    def __init__(self, group, workload, generator):
        self.group, self.workload, self.generator = group, workload, generator
        # `reserved` has the slots that a fault currently controls, and `recovering` those with a lost or damaged disk.
        self.reserved, self.recovering, self.is_changing_members, self.pending_removal_count = set(), set(), False, 0
        # `dead_slots` stay down, so no wait or audit includes them.
        self.dead_slots, self.service_version = set(), 1

    def list_members(self):
        return [
            self.group.replicas[slot] for slot in sorted(self.group.members - self.group.convicted - self.dead_slots)
        ]

    def get_max_faulty(self):
        return (max(4, len(self.group.members) - self.pending_removal_count) - 1) // 3

    def get_spare_count(self):
        """Returns how many more members may lose their disks without exceeding f."""
        for slot in self.recovering - self.reserved:
            replica = self.group.replicas[slot]
            if slot not in self.group.members or (
                replica.is_ready()
                and replica.status["damaged_block_count"] == 0
                and replica.status_at > replica.started_at + 3
            ):
                self.recovering.discard(slot)
        return self.get_max_faulty() - len(self.recovering | (self.group.convicted & self.group.members))

    def get_leader(self):
        statuses = [replica.status for replica in self.list_members() if replica.status]
        return (
            self.group.replicas[max(statuses, key=lambda status: (status["epoch"], status["view"]))["leader"]]
            if statuses
            else None
        )

    def record_failure(self, name, detail, is_note=False):
        self.group.record_event("failure", name=name, detail=detail, is_note=is_note)

    def compute_deadline(self, promised_s):
        """Without `checks_timing`, only a wait that would fail any test of the project is too long."""
        return self.group.get_time() + (promised_s if self.group.settings["checks_timing"] else TIMEOUT_S)

    async def wait_until(self, condition, timeout_s, interval_s=0.05):
        deadline = self.group.get_time() + timeout_s
        while not condition() and self.group.get_time() < deadline:
            await asyncio.sleep(interval_s)
        return condition()

    async def wait_until_ready(self):
        """Records a stall unless every member is a ready voter with a current service within recovery_timeout_s."""
        started_at, timeout_s = self.group.get_time(), self.group.settings["recovery_timeout_s"]

        def list_unready():
            return [
                replica
                for replica in self.list_members()
                if not (
                    replica.is_ready()
                    and replica.status_at > started_at + 0.5
                    and replica.status["is_service_current"] is not False
                )
            ]

        is_ready = await self.wait_until(lambda: not list_unready(), timeout_s)
        self.group.record_event("recovery", duration_s=round(self.group.get_time() - started_at, 1), is_ready=is_ready)
        keys = [
            "role",
            "is_ready",
            "epoch",
            "view",
            "leader",
            "height",
            "group_height",
            "first_index",
            "problem",
            "suspicion",
            "unordered_bytes",
            "sync_error",
            "service_error",
            "held_ranges",
        ]
        for replica in list_unready():
            status = replica.status and {key: replica.status.get(key) for key in keys}
            self.record_failure(
                "stall", f"member {replica.slot} ({replica.disk} disk) is not ready after {timeout_s} s: {status}"
            )
        return is_ready

    async def audit_replica(self, replica):
        """Requires a new receipt from `replica`, and reads all retained payloads with proofs."""
        group, workload = self.group, self.workload
        deadline = self.compute_deadline(30)
        while (
            not replica.is_follower
            and (reply := await workload.submit_message(replica, workload.create_message(10, 7000)))["result"]
            != "saved"
        ):
            if group.get_time() > deadline:
                return self.record_failure(
                    "stall", f"member {replica.slot} issues no receipt: {reply['result']} {reply['text']}"
                )
            await asyncio.sleep(0.5)
        started_at, index, end_index, deadline = group.get_time(), 0, workload.message_count, self.compute_deadline(40)
        held_ranges, skipped_ranges = [], []
        while index < end_index and group.get_time() < deadline:
            reads_ids = group.settings["background_rate"] or 6 < replica.slot < FIRST_FOLLOWER_SLOT
            reply = await (
                workload.read_ids(replica, index)
                if reads_ids
                else workload.read_page(replica, index, 4096, uses_json=False)
            )
            next_index = max(index, reply.get("first_index") or index + reply.get("count", 0))
            if (
                (match := re.search(r"height (\d+) is damaged", reply.get("text") or ""))
                and not any(
                    low <= int(match[1]) <= high
                    for member in self.list_members()
                    if member.status
                    for low, high in member.status["held_ranges"]
                )
                and replica.is_follower
                and group.settings["retention_s"]
            ):
                # The members have pruned the follower's damaged block, so it counts as a gap.
                next_index = index + 1
            if next_index > index:
                (held_ranges if reply["result"] == "page" else skipped_ranges).append([index, next_index])
            if next_index == index:
                await asyncio.sleep(0.2)
            else:
                index, deadline = next_index, self.compute_deadline(40)
        await workload.read_epochs(replica)
        group.record_event(
            "audit",
            slot=replica.slot,
            started_at=started_at,
            end_index=index,
            result=reply["result"],
            text=reply.get("text"),
            disk=replica.disk,
            skipped_ranges=skipped_ranges,
            held_ranges=held_ranges,
            retention_s=replica.retention_s,
        )
        if workload.has_service and not group.settings["background_rate"]:
            await self.audit_results(replica, held_ranges)

    async def audit_results(self, replica, held_ranges):
        """Reads the proven result of each message in `held_ranges`. After failures it skips growing distances."""
        group, index, step, failures = self.group, 0, 1, []
        deadline = self.compute_deadline(20)
        for first_index, end_index in held_ranges:
            index = max(index, first_index)
            while index < end_index and len(failures) < 12:
                reply = await self.workload.read_listed_results(
                    replica, list(range(index, min(end_index, index + 1000)))
                )
                if reply["result"] == "results":
                    index, step = index + max(1, sum(len(block["values"]) for block in reply["blocks"])), 1
                    deadline = deadline if failures else self.compute_deadline(20)
                elif reply["result"] != "pruned" and group.get_time() < deadline:
                    await asyncio.sleep(0.3)
                else:
                    # The checker judges each `pruned` by its own event.
                    failures += (
                        [[index, reply["result"], reply["text"]]] * (1 if reply["result"] != "pruned" else 0) * 4
                    )
                    index, step = index + step, step * 4
        group.record_event("result_audit", slot=replica.slot, disk=replica.disk, failures=failures[::4])

    async def wait_until_followers_ready(self):
        group = self.group
        started_at = group.get_time()

        def list_unready():
            return [
                follower
                for follower in group.followers.values()
                if not (follower.is_ready() and follower.status_at > started_at)
            ]

        await self.wait_until(lambda: not list_unready(), group.settings["recovery_timeout_s"])
        for follower in list_unready():
            status = follower.status and {
                key: follower.status.get(key)
                for key in ["height", "problem", "follower", "service_state", "service_error", "held_ranges"]
            }
            self.record_failure(
                "follower_stall", f"follower {follower.slot} ({follower.disk} disk) is not ready: {status}"
            )

    async def wait_until_gaps_filled(self):
        """Waits up to 70 s until each archive has every range that a member without retention_s holds."""
        archives = [
            node
            for node in [*self.list_members(), *self.group.followers.values()]
            if node.is_ready() and not node.retention_s
        ]

        def contains_range(node, first, last):
            return any(
                low <= first and min(last, node.status["height"]) <= high for low, high in node.status["held_ranges"]
            )

        await self.wait_until(
            lambda: all(
                contains_range(node, *heights)
                for node in archives
                for holder in archives
                if node.status and holder.status and not holder.is_follower
                for heights in holder.status["held_ranges"]
            ),
            70,
        )

    async def finish_run(self):
        is_ready = await self.wait_until_ready()
        await asyncio.sleep(1)
        self.workload.is_submitting = False
        if is_ready:
            await self.wait_until_followers_ready()
            await self.wait_until_gaps_filled()
        await asyncio.gather(
            *(self.audit_replica(replica) for replica in self.list_members() if is_ready or replica.is_ready()),
            *(self.audit_replica(follower) for follower in self.group.followers.values() if follower.is_ready()),
        )
        for replica in self.list_members():
            if replica.process:
                await self.workload.read_epochs(replica)
        end_index = self.workload.message_count
        if (
            is_ready
            and not self.group.settings["background_rate"]
            and not await self.wait_until(
                lambda: self.workload.client_index >= end_index, self.compute_deadline(30) - self.group.get_time()
            )
        ):
            self.record_failure(
                "client_subscription_stalled", f"`subscribe` is at index {self.workload.client_index} of {end_index}"
            )

    def reserve_replicas(self, count, prefers_leader=False, condition=lambda replica: True):
        candidates = [
            replica for replica in self.list_members() if replica.slot not in self.reserved and condition(replica)
        ]
        self.generator.shuffle(candidates)
        candidates.sort(key=lambda replica: not (prefers_leader and replica is self.get_leader()))
        self.reserved |= {replica.slot for replica in candidates[:count]}
        return candidates[:count]

    def release_replicas(self, replicas):
        self.reserved -= {replica.slot for replica in replicas}

    def choose_duration(self):
        return self.generator.choice([0, 0.2, 1, 1, 3, 3, 7, 18]) * self.generator.uniform(0.7, 1.3)

    async def restart_replicas(self, replicas, disk="intact", down_s=0, signal_number=signal.SIGKILL, affected=None):
        """Restarts `replicas`. The `affected` ones (default: all) get the `disk` condition."""
        group, affected = self.group, replicas if affected is None else affected
        if disk != "intact":
            self.recovering |= {replica.slot for replica in affected}
        if group.settings["has_power_loss"] and signal_number == signal.SIGKILL and self.generator.random() < 0.6:
            await group.cut_power(replicas, self.generator)
        await asyncio.gather(*(group.stop_replica(replica, signal_number) for replica in replicas))
        for replica in affected:
            if disk == "empty":
                group.delete_data(replica)
            elif disk == "stale":
                await group.restore_backup(replica)
            elif disk == "restored":
                group.delete_data(replica)
                await group.run_command(
                    "backup", "restore", "--config", replica.config_path, "--backup", self.backup_path
                )
                replica.disk = "restored"
            elif disk != "intact":
                methods = group.settings["damage_methods"] or DAMAGE_METHODS
                group.damage_data(
                    replica, self.generator, self.generator.choice(methods) if disk == "damaged" else disk
                )
            if self.generator.random() < 0.4:
                group.kill_service(replica, deletes_state=disk in ("empty", "stale"))
        await asyncio.sleep(down_s)
        for replica in replicas:
            group.start_replica(replica)

    async def inject_restart(self, disk="intact", restarts_all=False):
        generator, member_count = self.generator, len(self.group.members)
        spare_count = member_count if disk == "intact" else self.get_spare_count()
        if spare_count <= 0:
            return await self.inject_restart_during_recovery()
        count = generator.choice([1, 1, 1, 2]) if disk == "intact" else generator.choice([1, spare_count, spare_count])
        affected = self.reserve_replicas(
            count, generator.random() < 0.5, lambda replica: disk != "stale" or replica.backup_directory.exists()
        )
        replicas = affected + (self.reserve_replicas(member_count) if restarts_all else [])
        down_s = min(self.choose_duration(), 2 if len(replicas) > self.get_max_faulty() else 30)
        signal_number = generator.choice([signal.SIGKILL] * 4 + [signal.SIGTERM, signal.SIGINT])
        await self.restart_replicas(replicas, disk, down_s, signal_number, affected)
        self.release_replicas(replicas)
        if disk != "intact" and generator.random() < 0.4:
            await asyncio.sleep(generator.uniform(0.05, 2.5))
            await generator.choice([self.inject_restart_during_recovery, self.inject_restart, self.inject_partition])()

    async def inject_power_loss(self, count=None):
        """Cuts the power of `count` members (default: one, f + 1 or all), and sometimes again during their start."""
        generator = self.generator
        replicas = self.reserve_replicas(
            count or generator.choice([1, 1, self.get_max_faulty() + 1, 128, 128]),
            generator.random() < 0.5,
            lambda replica: replica.process,
        )
        for repetition in range(generator.choice([1, 1, 2, 3])):
            await asyncio.sleep(
                generator.choice([0.05, 0.3, 1, 2.5]) * generator.uniform(0.5, 1.5) if repetition else 0
            )
            await self.group.cut_power(replicas, generator)
            await asyncio.sleep(min(self.choose_duration(), 1 if len(replicas) > 1 else 8))
            for replica in replicas:
                self.group.start_replica(replica)
        self.release_replicas(replicas)

    async def inject_follower_fault(self):
        group, generator = self.group, self.generator
        if not (followers := [follower for follower in group.followers.values() if follower.slot not in self.reserved]):
            return
        follower = generator.choice(followers)
        self.reserved.add(follower.slot)
        fault = generator.choice(
            ["restart", "pause", "empty", "damaged", "service", *["power_loss"] * 2 * group.settings["has_power_loss"]]
        )
        if fault == "pause":
            group.set_paused(follower, True)
            await asyncio.sleep(self.choose_duration())
            group.set_paused(follower, False)
        elif fault == "service":
            group.kill_service(follower, deletes_state=generator.random() < 0.5)
            await asyncio.sleep(self.choose_duration())
            group.start_service(follower)
        else:
            await (group.cut_power([follower], generator) if fault == "power_loss" else group.stop_replica(follower))
            if fault == "empty":
                group.delete_data(follower)
                group.kill_service(follower, deletes_state=generator.random() < 0.7)
            elif fault == "damaged":
                group.damage_data(
                    follower,
                    generator,
                    generator.choice(["flip:log/*:any", "zero:log/*:any", "flip:results/*", "delete:heights"]),
                )
            await asyncio.sleep(self.choose_duration())
            group.start_replica(follower)
        self.reserved.discard(follower.slot)

    async def inject_restart_during_recovery(self):
        replicas = self.reserve_replicas(1, condition=lambda replica: replica.slot in self.recovering)
        await self.restart_replicas(replicas)
        self.release_replicas(replicas)

    async def inject_pause(self):
        replicas = self.reserve_replicas(self.generator.choice([1, 1, 2]), self.generator.random() < 0.5)
        for replica in replicas:
            self.group.set_paused(replica, True)
        await asyncio.sleep(min(self.choose_duration(), 3 if len(replicas) > 1 else 30))
        for replica in replicas:
            self.group.set_paused(replica, False)
        self.release_replicas(replicas)

    async def inject_partition(self):
        slots = sorted(self.group.members)
        self.generator.shuffle(slots)
        size = self.generator.choice([1, 1, self.get_max_faulty(), len(slots) // 2])
        sides = [slots[:size], slots[size + self.generator.choice([0, 0, 1]) :]]
        self.generator.shuffle(sides)
        pairs = self.group.add_partition(*sides, is_one_way=self.generator.random() < 0.5)
        await asyncio.sleep(min(0.3 + self.choose_duration(), 4 if size > self.get_max_faulty() else 30))
        self.group.remove_partition(pairs)

    async def inject_packet_loss(self):
        self.group.update_rules(loss=self.generator.choice([0.01, 0.1]), delay_s=self.generator.choice([0.005, 0.04]))
        await asyncio.sleep(4)
        self.group.update_rules(loss=0, delay_s=self.group.settings["delay_s"])

    async def inject_service_restart(self):
        replicas = self.reserve_replicas(1)
        for replica in replicas:
            self.group.kill_service(replica, deletes_state=self.generator.random() < 0.5)
            await asyncio.sleep(self.choose_duration())
            self.group.start_service(replica)
        self.release_replicas(replicas)

    async def create_backups(self):
        replicas = self.reserve_replicas(
            2, condition=lambda replica: replica.process and replica.data_directory.exists()
        )
        for replica in replicas:
            await self.group.create_backup(replica)
        self.release_replicas(replicas)

    async def approve_change(self, options, timeout_s=150):
        """Proposes `options` and collects approvals until the epoch changes. Returns whether it was adopted."""
        group, proposal_id, deadline = self.group, None, self.group.get_time() + timeout_s
        timeout_text = str(group.settings["approval_timeout_s"])
        while group.get_time() < deadline:
            signers = [replica for replica in self.list_members() if replica.is_ready()]
            self.generator.shuffle(signers)
            for signer in signers:
                arguments = ["approve", proposal_id] if proposal_id else ["propose", *options]
                if (
                    options[0] in ("--remove", "--replace")
                    and not group.replicas[int(options[1].split(",")[0])].process
                ):
                    arguments.append("--allow-unreachable")
                if options[0] == "--add" and group.settings["forces_additions"]:
                    arguments.append("--force")
                status, output = await group.run_command(
                    "member",
                    *arguments,
                    "--config",
                    signer.config_path,
                    "--timeout-s",
                    timeout_text,
                    "--json",
                    timeout_s=100,
                )
                if status == 0 and not proposal_id:
                    proposal_id = json.loads(output)["id"]
                elif status != 0 and "is not open" in output:
                    # An earlier `propose` that timed out was ordered later, and replaced this proposal.
                    proposal_id = None
                if await self.is_change_adopted(options):
                    return True
            await asyncio.sleep(0.5)
        self.record_failure("stall", f"the change {options} is not adopted after {timeout_s} s")
        return False

    async def is_change_adopted(self, options):
        for replica in self.list_members():
            # After a forced addition, no replica is ready until the new member runs.
            if replica.is_ready() or (replica.process and self.group.settings["forces_additions"]):
                try:
                    reply = await asyncio.wait_for(self.workload.call_json(replica, "/v1/epochs"), 1)
                except (Refusal, TimeoutError):
                    continue
                epoch = reply["proofs"][-1]["epoch"] if reply["proofs"] else reply["genesis"]
                option, values = options[0], options[1].split(",")
                if option == "--remove":
                    is_adopted = reply["newest_epoch"] >= self.group.epoch and int(values[0]) not in [
                        item["replica"] for item in epoch["members"]
                    ]
                elif option == "--parameter":
                    key, value = options[1].split("=")
                    is_adopted = epoch["parameters"].get(
                        key, {"provisioned_bytes_per_s": 4_500_000, "service_version": 1}.get(key)
                    ) == int(value)
                elif option == "--reinstate":
                    is_adopted = any(
                        item["replica"] == int(values[0]) and item["incarnation"] > 0 for item in epoch["members"]
                    )
                else:
                    is_adopted = values[1] in [item["public_key"] for item in epoch["members"]]
                if is_adopted:
                    return True
        return False

    async def update_group_file(self, public_key):
        """Repeats `group update` until the group file has an epoch with `public_key`."""
        for _ in range(200):
            await self.group.run_command("group", "update", "--group", self.group.group_path)
            if public_key in self.group.group_path.read_text():
                return
            await asyncio.sleep(0.5)

    async def rotate_key(self, replica, key_path, public_key):
        """Rotates the key as docs/operations.md says: the replica is down during the approvals, and keeps its data."""
        group = self.group
        await group.stop_replica(replica, signal.SIGTERM)
        if await self.approve_change(["--rekey", f"{replica.slot},{public_key}"]):
            await self.update_group_file(public_key)
            key_path.rename(replica.directory / "replica.key")
            shutil.rmtree(replica.backup_directory, ignore_errors=True)
            clear_undo_log(replica.data_directory, replica.undo_directory)
            status, output = await group.run_command("replica", "adopt-key", "--config", replica.config_path)
            if status != 0:
                self.record_failure("command_failed:replica adopt-key", output)
                group.delete_data(replica)
        group.start_replica(replica)

    async def change_membership(self, change=None, slot=None):
        group, generator = self.group, self.generator
        if self.is_changing_members:
            return
        spare_count, changes = self.get_spare_count(), ["parameter"]
        changes += ["rotate"] * 2 * (spare_count > 0)
        changes += ["rekey"] * (spare_count > 0) + ["add"] * 2 * (
            spare_count > 0 and len(group.replicas) < group.settings["member_count"] + 3
        )
        changes += ["remove"] * 2 * (len(group.members) > 4 and spare_count >= (len(group.members) % 3 == 1))
        change, self.is_changing_members = change or generator.choice(changes), True
        replicas = (
            []
            if change in ("parameter", "add")
            else self.reserve_replicas(1, generator.random() < 0.5, lambda replica: slot in (None, replica.slot))
        )
        if change == "add":
            replicas = [Replica(group, max(slot for slot in group.replicas if slot != TWIN_SLOT) + 1)]
            replicas[0].directory.mkdir()
            group.replicas[replicas[0].slot] = replicas[0]
            self.reserved.add(replicas[0].slot)
        group.record_fault(change, replicas[0].slot if replicas else None)
        if change == "parameter":
            assignments = [f"capacity_bytes_per_s={32_000_000 + generator.randrange(1, 10**6)}"]
            assignments += [f"provisioned_bytes_per_s={4_500_000 + generator.randrange(1, 10**6)}"]
            assignments += [f"service_version={3 - self.service_version}"] * 2 * group.settings["has_service"]
            assignment = generator.choice(assignments)
            if await self.approve_change(["--parameter", assignment]) and assignment.startswith("service_version"):
                self.service_version = 3 - self.service_version
        for replica in replicas:
            if change == "remove":
                self.pending_removal_count = 1
                if await self.approve_change(["--remove", str(replica.slot)]):
                    await self.wait_until(lambda slot=replica.slot: slot not in group.members, 60)
                    await asyncio.sleep(generator.choice([0, 4]))
                    await group.stop_replica(replica)
                    group.kill_service(replica)
                self.pending_removal_count = 0
                continue
            self.recovering.add(replica.slot)
            key_path = replica.directory / "new.key"
            public_key = re.search("[0-9a-f]{64}", (await group.run_command("keygen", "--output-file", key_path))[1])[0]
            addresses = (
                f",{group.get_peer_address(replica.slot)},{replica.address}"
                if change not in ("rekey", "rotate")
                else ""
            )
            if change == "rotate":
                await self.rotate_key(replica, key_path, public_key)
            elif await self.approve_change([f"--{change}", f"{replica.slot},{public_key}{addresses}"]):
                await self.update_group_file(public_key)
                await group.stop_replica(replica)
                key_path.rename(replica.directory / "replica.key")
                shutil.rmtree(replica.backup_directory, ignore_errors=True)
                group.delete_data(replica)
                if change != "rekey":
                    replica.config_path.unlink(missing_ok=True)
                    await group.run_command(
                        "replica",
                        "init",
                        "--group",
                        group.group_path,
                        "--output-directory",
                        replica.directory,
                        "--key-file",
                        replica.directory / "replica.key",
                        *group.config_options,
                    )
                    group.set_listen_addresses(replica)
                if change == "add":
                    self.workload.start_task(self.workload.monitor_replica(replica))
                group.start_replica(replica)
                await self.wait_until(lambda slot=replica.slot: slot in group.members, 60)
        self.release_replicas(replicas)
        self.is_changing_members = False
