"""Starts, stops and damages the processes of one group, and writes the record."""

import asyncio
import ctypes
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib

from power_loss import clear_undo_log, drop_unsynced_entries, drop_unsynced_writes
from slots import FIRST_FOLLOWER_SLOT, SLOT_COUNT, TWIN_SLOT, get_advertised_address, get_listen_address

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
# The fields of a link's rule in the order of proxy.c, each with the factor to its unit there.
LINK_RULE_SCALES = {
    "blocked": 1,
    "delay_s": 1e6,
    "jitter_s": 1e6,
    "loss": 1,
    "duplication": 1,
    "duplicate_delay_s": 1e6,
    "max_bytes": 1,
    "rate": 1,
}
LIBC, PR_SET_PDEATHSIG = ctypes.CDLL(None), 1


def start_process(arguments, **options):
    """The kernel kills the child process when the driver exits."""
    return subprocess.Popen(
        list(map(str, arguments)), **options, preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    )


def compile_source(source_name, output_path, *compiler_options):
    """Compiles the C file `source_name` of SOURCE_DIRECTORY with `cc`, and returns `output_path`."""
    subprocess.run(["cc", "-O2", *compiler_options, "-o", output_path, SOURCE_DIRECTORY / source_name], check=True)
    return output_path


def find_faketime_library():
    """Returns the path of libfaketime: FAKETIME_LIBRARY, or else the match in the library search path of `cc`."""
    library_path = pathlib.Path(
        os.environ.get("FAKETIME_LIBRARY")
        or subprocess.check_output(["cc", "-print-file-name=faketime/libfaketimeMT.so.1"], text=True).strip()
    )
    if not library_path.is_file():
        raise FileNotFoundError(f"a clock fault requires {library_path}: install libfaketime or set FAKETIME_LIBRARY")
    return library_path.resolve()


class Replica:
    def __init__(self, group, slot):
        self.slot, self.directory, self.address = (
            slot,
            group.directory / f"replica-{slot}",
            get_listen_address(group.base_port, slot),
        )
        self.data_directory, self.backup_directory = self.directory / "data", self.directory / "backup"
        self.config_path, self.undo_directory = self.directory / "config.toml", self.directory / "undo"
        self.is_follower, self.upstream_slots = FIRST_FOLLOWER_SLOT <= slot < TWIN_SLOT, []
        self.has_service, self.retention_s = group.settings["has_service"], group.settings["retention_s"]
        self.process = self.service_process = self.status = self.binary = None
        self.is_previous_release = False
        self.started_at = self.probe_until = self.status_at = 0
        self.disk, self.is_paused, self.in_flight_count = "initial", False, 0

    def is_ready(self):
        return bool(self.process and not self.is_paused and self.status and self.status["is_ready"])


class Group:
    def __init__(self, binary, directory, base_port, settings):
        self.binary, self.directory, self.base_port, self.settings = binary, directory, base_port, settings
        # `tested_binary` runs the clients. `binary` initializes, runs and administers the replicas, until an upgrade.
        self.tested_binary, self.binary = binary, settings.get("previous_binary") or binary
        proxy_path = compile_source("proxy.c", directory / "proxy")
        self.slow_sync_library_path = (
            compile_source("slow_sync.c", directory / "slow_sync.so", "-shared", "-fPIC")
            if settings.get("slow_sync")
            else None
        )
        self.power_loss_library_path = (
            compile_source("power_loss.c", directory / "power_loss.so", "-shared", "-fPIC")
            if settings["has_power_loss"]
            else None
        )
        self.faketime_library_path = (
            find_faketime_library() if settings.get("clock_offsets_s") or settings.get("clock_steps_s") else None
        )
        self.origin, self.output = time.monotonic(), (directory / "record.jsonl").open("w")
        self.replicas = {slot: Replica(self, slot) for slot in range(settings["member_count"])}
        self.members, self.convicted, self.epoch, self.partitions = set(self.replicas), set(), 0, []
        self.impairments = []
        self.rules = {"twin": None, "twin_peers": [], "delay_s": settings["delay_s"], "loss": 0}
        self.config_options = [f"--set={key}={value}" for key, value in settings["configuration"].items()]
        self.group_path = directory / "group.toml"
        if settings["retention_s"]:
            self.config_options += [
                "--set",
                f"snapshots.retention_s={settings['retention_s']}",
                "--set",
                "snapshots.segment_bytes=1048576",
            ]
        if settings["retention_s"] or settings["has_service"]:
            self.config_options += ["--set", f"snapshots.interval_blocks={settings['interval_blocks']}"]
        if settings["has_service"]:
            self.config_options += ["--set", "service.socket_path=service.sock"]
        parameters = {"max_lifetime_ms": settings["max_lifetime_ms"], **settings["parameters"]}
        subprocess.run(
            [
                self.binary,
                "init",
                "--replicas",
                str(len(self.members)),
                "--output-directory",
                directory,
                "--base-port",
                str(base_port),
                *self.config_options,
                *(f"--parameter={key}={value}" for key, value in parameters.items()),
                "--advertised-peer-addresses",
                ",".join(map(self.get_peer_address, self.replicas)),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for replica in self.replicas.values():
            self.set_listen_addresses(replica)
            if replica.slot in settings.get("archive_slots", []):
                self.remove_retention(replica)
        self.followers = {
            slot: self.create_follower(slot, **options)
            for slot, options in enumerate(settings["followers"], FIRST_FOLLOWER_SLOT)
        }
        self.group_id = bytes.fromhex(tomllib.loads(self.group_path.read_text())["group_id"])
        self.proxy = start_process([proxy_path, base_port], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.update_rules()
        self.record_event(
            "settings",
            group_id=self.group_id.hex(),
            origin=self.origin,
            origin_unix_ms=1000 * (time.time() - self.get_time()),
            **settings,
        )

    def create_follower(self, slot, has_service=False, upstream_slots=(), retention_s=None):
        """The follower keeps the genesis group file for the whole run."""
        follower = Replica(self, slot)
        follower.has_service, follower.upstream_slots, follower.retention_s = (
            has_service and follower.has_service,
            upstream_slots,
            retention_s,
        )
        follower.directory.mkdir()
        shutil.copy(self.group_path, follower.directory / "group.toml")
        follower.config_path.write_text(
            '[service]\nsocket_path = "service.sock"\n' * follower.has_service
            + f"[snapshots]\nretention_s = {retention_s}\nsegment_bytes = 1048576\n" * bool(retention_s)
        )
        return follower

    def list_nodes(self):
        return [*self.replicas.values(), *self.followers.values()]

    def get_time(self):
        return round(time.monotonic() - self.origin, 4)

    def get_peer_address(self, slot):
        return get_advertised_address(self.base_port, slot)

    def record_event(self, kind, **fields):
        self.output.write(json.dumps({"kind": kind, "time": self.get_time(), **fields}) + "\n")

    def record_fault(self, action, slot=None, **fields):
        self.record_event("fault", action=action, slot=slot, **fields)

    def set_listen_addresses(self, replica):
        replica.config_path.write_text(
            re.sub("(?<=_listen_address = ).*", f'"{replica.address}"', replica.config_path.read_text())
        )

    def remove_retention(self, replica):
        replica.retention_s = None
        replica.config_path.write_text(re.sub("retention_s = .*", "", replica.config_path.read_text()))

    def update_rules(self, **changes):
        self.rules.update(changes)
        blocked = [pair for partition in self.partitions for pair in partition]
        blocked, count = set(blocked), min(SLOT_COUNT, len(self.replicas) + 4)
        for source in range(count):
            for destination in range(count):
                rule = dict.fromkeys(LINK_RULE_SCALES, 0) | {
                    "blocked": int((source, destination) in blocked),
                    "loss": self.rules["loss"],
                    "delay_s": 0 if destination in self.rules.get("undelayed", []) else self.rules["delay_s"],
                }
                for pairs, impairment in self.impairments:
                    if pairs is None or (source, destination) in pairs:
                        rule.update(impairment)
                values = " ".join(str(rule[key] * scale) for key, scale in LINK_RULE_SCALES.items())
                self.proxy.stdin.write(f"{source} {destination} {values}\n".encode())
        twin_slot = -1 if self.rules["twin"] is None else self.rules["twin"]
        self.proxy.stdin.write(f"twin {twin_slot} {sum(1 << slot for slot in self.rules['twin_peers'])}\n".encode())
        self.proxy.stdin.flush()
        if changes:
            self.record_fault("network", **changes)

    def add_impairment(self, pairs, **changes):
        item = (pairs and set(pairs), changes)
        self.impairments.append(item)
        self.update_rules()
        self.record_fault("impair", pairs=pairs and sorted(pairs), **changes)
        return item

    def remove_impairment(self, item):
        self.impairments.remove(item)
        self.update_rules()
        self.record_fault("unimpair")

    def add_partition(self, sources, destinations, is_one_way=False):
        pairs = [(source, destination) for source in sources for destination in destinations]
        pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
        self.partitions.append(pairs)
        self.update_rules()
        self.record_fault(
            "partition",
            sources=sorted(sources),
            destinations=sorted(destinations),
            is_one_way=is_one_way,
            partition_id=id(pairs),
            members=sorted(self.members),
        )
        return pairs

    def remove_partition(self, pairs):
        self.partitions.remove(pairs)
        self.record_fault("heal", pair_count=len(pairs), partition_id=id(pairs))
        self.update_rules()

    def start_service(self, replica):
        if replica.has_service and not replica.service_process:
            with (
                open(replica.directory / "service.jsonl", "a") as output,
                open(replica.directory / "service.log", "a") as log_file,
            ):
                replica.service_process = start_process(
                    [
                        sys.executable,
                        SOURCE_DIRECTORY / "service.py",
                        *(
                            self.settings[key]
                            for key in (
                                "snapshot_padding_bytes",
                                "service_store_interval_blocks",
                                "repeatable_block_count",
                            )
                        ),
                    ],
                    cwd=replica.directory,
                    stdout=output,
                    stderr=log_file,
                )

    def kill_service(self, replica, deletes_state=False):
        if replica.service_process:
            replica.service_process.kill()
            replica.service_process.wait()
            replica.service_process = None
            self.record_fault("kill_service", replica.slot, deletes_state=deletes_state)
        if deletes_state:
            (replica.directory / "service.state").unlink(missing_ok=True)

    def start_replica(self, replica):
        self.start_service(replica)
        replica.started_at, replica.status, replica.probe_until = self.get_time(), None, self.get_time() + 4
        binary = replica.binary or self.binary
        replica.is_previous_release = binary != self.tested_binary
        arguments = (
            ["run"]
            if not replica.is_follower
            else [
                "follow",
                "--group",
                replica.directory / "group.toml",
                "--data-directory",
                replica.data_directory,
                "--listen",
                replica.address,
                *(f"--upstream=http://{get_listen_address(self.base_port, slot)}" for slot in replica.upstream_slots),
            ]
        )
        with open(replica.directory / "replica.log", "a") as log_file:
            replica.process = start_process(
                [binary, *arguments, "--config", replica.config_path, "--log-json"],
                stdout=log_file,
                stderr=log_file,
                env=self.prepare_environment(replica),
            )
        self.record_fault("start", replica.slot, disk=replica.disk, retention_s=replica.retention_s)

    def prepare_environment(self, replica):
        environment, settings = dict(os.environ), self.settings
        if self.slow_sync_library_path:
            environment.update(LD_PRELOAD=str(self.slow_sync_library_path))
        if self.power_loss_library_path:
            # Offline changes of the data directory bypass the undo log, so all earlier writes then count as synced.
            if replica.disk != "intact" or not replica.undo_directory.exists():
                clear_undo_log(replica.data_directory, replica.undo_directory)
            environment.update(
                LD_PRELOAD=str(self.power_loss_library_path),
                UNDO_DIRECTORY=str(replica.undo_directory),
                MAX_SYNC_DELAY_US=str(settings["max_sync_delay_us"]),
            )
        if settings.get("clock_steps_s"):
            if not (replica.directory / "clock").exists():
                self.set_clock_offset(replica, 0)
            environment.update(
                LD_PRELOAD=str(self.faketime_library_path),
                FAKETIME_TIMESTAMP_FILE=str(replica.directory / "clock"),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
            )
        elif self.faketime_library_path and not replica.is_follower:
            environment.update(
                LD_PRELOAD=str(self.faketime_library_path),
                FAKETIME=f"{settings['clock_offsets_s'][replica.slot]:+d}",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
            )
        return environment

    def set_clock_offset(self, replica, offset_s):
        (replica.directory / "clock.new").write_text(f"{offset_s:+d}\n")
        (replica.directory / "clock.new").rename(replica.directory / "clock")
        self.record_fault("clock", replica.slot, offset_s=offset_s)

    async def cut_power(self, replicas, generator):
        """Kills `replicas` and their services, and drops all or a random part of the replicas' unsynced writes."""
        replicas = [replica for replica in replicas if replica.process]
        await asyncio.gather(*map(self.stop_replica, replicas))
        drop_probability, sector_bytes = generator.choice([(1, 4096), (1, 4096), (0.5, 4096), (0.5, 512), (0.1, 512)])
        drops_entries = generator.random() < self.settings["entry_loss_probability"]
        for replica in replicas:
            self.kill_service(replica)
            dropped_paths = drop_unsynced_entries(
                replica.data_directory, replica.undo_directory, generator, drop_probability * drops_entries
            )
            dropped_bytes = await asyncio.to_thread(
                drop_unsynced_writes,
                replica.data_directory,
                replica.undo_directory,
                generator,
                1 if self.settings["ignores_sync"] else drop_probability,
                sector_bytes,
            )
            self.record_fault(
                "power_loss",
                replica.slot,
                drop_probability=drop_probability,
                sector_bytes=sector_bytes,
                dropped_bytes=dropped_bytes,
                dropped_paths=dropped_paths,
                is_whole_group=self.members <= {item.slot for item in replicas},
            )

    def record_peak_memory(self, replica):
        match = re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{replica.process.pid}/status").read_text())
        if match:
            self.record_event("memory", slot=replica.slot, peak_bytes=int(match[1]) * 1024)

    async def stop_replica(self, replica, signal_number=signal.SIGKILL):
        self.detect_exit(replica)
        if process := replica.process:
            self.record_peak_memory(replica)
            self.record_fault("stop", replica.slot, signal=signal_number.name)
            replica.process, replica.status, replica.is_paused, replica.disk = None, None, False, "intact"
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            try:
                await asyncio.to_thread(process.wait, 15)
            except subprocess.TimeoutExpired:
                self.record_event(
                    "exit", slot=replica.slot, status=None, log=f"running 15 s after {signal_number.name}"
                )
                process.kill()
                process.wait()

    def detect_exit(self, replica):
        if replica.process and replica.process.poll() is not None:
            lines = (replica.directory / "replica.log").read_text().splitlines()
            self.record_event(
                "exit",
                slot=replica.slot,
                status=replica.process.returncode,
                disk=replica.disk,
                log=" | ".join(lines[-2:])[-600:],
            )
            replica.process = replica.status = None

    def set_paused(self, replica, is_paused):
        if replica.process:
            replica.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            replica.is_paused, replica.probe_until = is_paused, self.get_time() + 1
            self.record_fault("pause" if is_paused else "resume", replica.slot)

    async def copy_directory(self, source, destination):
        shutil.rmtree(destination, ignore_errors=True)
        await asyncio.to_thread(subprocess.run, ["cp", "-a", "--sparse=always", source, destination], check=True)

    async def create_backup(self, replica):
        """Copies the data directory of the paused process, which is equivalent to a file system snapshot."""
        self.set_paused(replica, True)
        await asyncio.sleep(0.05)
        await self.copy_directory(replica.data_directory, replica.backup_directory)
        self.set_paused(replica, False)
        self.record_fault("backup", replica.slot)

    async def restore_backup(self, replica):
        await self.copy_directory(replica.backup_directory, replica.data_directory)
        replica.disk = "stale"

    def delete_data(self, replica):
        shutil.rmtree(replica.data_directory, ignore_errors=True)
        replica.disk = "empty"

    def damage_data(self, replica, generator, method=None):
        method = method or generator.choice(DAMAGE_METHODS)
        operation, _, pattern = method.partition(":")
        pattern, _, selector = pattern.partition(":")
        paths = sorted(path for path in replica.data_directory.glob(pattern) if path.is_file())
        if paths and selector:
            paths = {"newest": paths[-1:], "oldest": paths[:1], "any": [generator.choice(paths)]}[selector]
        for path in paths:
            with open(path, "r+b") as file:
                length = len(file.read().rstrip(b"\0"))
                if operation == "truncate":
                    file.truncate(generator.randrange(length + 1))
                for _ in range({"flip": 4, "zero": 1}.get(operation, 0) if length else 0):
                    offset = generator.randrange(length)
                    data = os.pread(file.fileno(), 1 if operation == "flip" else 16384, offset)
                    os.pwrite(file.fileno(), bytes([data[0] ^ 16]) if operation == "flip" else bytes(len(data)), offset)
            if operation == "delete":
                path.unlink()
        replica.disk = f"damaged({method})"
        self.record_fault("damage", replica.slot, method=method, files=[path.name for path in paths][:4])

    async def create_twin(self, replica):
        twin = self.replicas[TWIN_SLOT] = Replica(self, TWIN_SLOT)
        twin.directory.mkdir(exist_ok=True)
        for name in ("config.toml", "replica.key"):
            shutil.copy(replica.directory / name, twin.directory / name)
        self.set_listen_addresses(twin)
        await self.copy_directory(replica.backup_directory, twin.data_directory)
        twin.disk = "stale"
        self.record_fault("twin", replica.slot)
        return twin

    async def run_command(self, *arguments, timeout_s=40):
        """Returns the exit status of a `stockade` command, with its stdout if that is 0 and otherwise its stderr."""
        started_at = self.get_time()
        process = start_process([self.binary, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            output, errors = await asyncio.to_thread(process.communicate, None, timeout_s)
        except subprocess.TimeoutExpired:
            output, errors = "", f"no exit within timeout_s = {timeout_s}"
        finally:
            process.kill()
        self.record_event(
            "command",
            started_at=started_at,
            status=process.returncode,
            output=output[-400:],
            arguments=[str(item).replace(str(self.directory), ".") for item in arguments],
            errors=errors[-400:],
        )
        return process.returncode, errors if process.returncode else output

    async def stop_processes(self):
        for replica in self.list_nodes():
            await self.stop_replica(replica)
            self.kill_service(replica)
            log_path = replica.directory / "replica.log"
            for line in log_path.read_text().splitlines() if log_path.exists() else []:
                if '"INFO"' not in line:
                    self.record_event("log", slot=replica.slot, line=line[:500])
            if log_path.exists() and (
                restore_count := len(re.findall('"(?:restored|continuing from) a snapshot', log_path.read_text()))
            ):
                self.record_event("state_sync", slot=replica.slot, count=restore_count)
        self.record_event("bandwidth", peak_bytes=int(self.proxy.communicate()[0]))
        self.output.close()


DAMAGE_METHODS = [
    "flip:log/*:newest",
    "flip:log/*:any",
    "flip:log/*",
    "zero:log/*:any",
    "zero:log/*:newest",
    "truncate:log/*:newest",
    "truncate:log/*:any",
    "delete:log/*:newest",
    "delete:log/*:oldest",
    "delete:log/*:any",
    "delete:log/*",
    "delete:identity",
    "flip:identity",
    "delete:heights",
    "flip:heights",
    "truncate:heights",
    "delete:ids/*",
    "flip:ids/*",
    "flip:snapshots/**/*:any",
    "delete:snapshots/**/*:any",
    "flip:summaries",
    "delete:summaries",
    "flip:earlier-log/*:any",
    "flip:results/*",
    "zero:results/*:any",
    "truncate:results/*:any",
    "delete:results/*:any",
    "delete:results/*",
]
