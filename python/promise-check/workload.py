"""Clients. Every request and its reply becomes one event of the record."""

import asyncio
import base64
import collections
import json
import random
import struct
import subprocess
import time

import grpc
from stockade_checker.formats import compute_message_id

from group import start_process
from protobuf import Fields, decode_packed, encode_fields

ERROR_CODES = [
    "unspecified",
    "busy",
    "unavailable",
    "invalid",
    "too_large",
    "expired",
    "pruned",
    "outcome_unknown",
    "not_found",
    "group_mismatch",
    "forbidden",
]
LOOKUP_STATES = ["unspecified", "saved", "pending", "unknown", "expired"]
PAYLOAD_WEIGHTS = {0: 80, 1: 40, 100: 400, 512: 300, 4096: 100, 32700: 10, 32768: 10, 61440: 10, 300000: 6, 2097152: 3}
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]
REQUEST_TIMEOUT_S, MAX_IN_FLIGHT_COUNT = 16, 150


def encode_base64(data):
    return base64.b64encode(data).decode()


def compress_result(result):
    """Returns the base64 of `result` without its trailing zeros, and its length."""
    return [encode_base64(result.rstrip(b"\0")), len(result)]


def describe_json_result(document):
    """Returns the result fields of a reply or of a page's message."""
    if "result_error" in document:
        return {"error": document["result_error"]["code"], "error_text": document["result_error"]["message"][:200]}
    if "result" not in document:
        # `stockade subscribe` omits a result above the limit.
        return {"error": "too_large", "error_text": "the message has neither result nor result_error"}
    return {"value": compress_result(base64.b64decode(document["result"])), "proof": document.get("result_proof")}


def describe_block_results(encoding):
    fields = Fields(encoding)
    return {
        "values": list(map(compress_result, fields.get(1, []))),
        "proof": encode_base64(fields.get_bytes(2)),
        "siblings": encode_base64(fields.get_bytes(3)),
        "leaves": decode_packed(fields.get(4, [])),
        "ids": fields.get_bytes(5).hex(),
    }


def get_unix_ms():
    return int(time.time() * 1000)


class Message:
    def __init__(self, group_id, nonce, expires_at_ms, size_bytes, is_once, allows_retry):
        self.nonce, self.expires_at_ms, self.size_bytes = nonce, expires_at_ms, size_bytes
        self.is_once, self.allows_retry, self.index = is_once, allows_retry, None
        self.id = compute_message_id(group_id, nonce, expires_at_ms, self.create_payload()).hex()

    def create_payload(self):
        if self.is_once:
            return b"once:" + self.nonce.hex().encode()
        return (self.nonce * (self.size_bytes // len(self.nonce) + 1))[: self.size_bytes]

    def encode_submission(self, tag=0):
        return encode_fields((1, self.create_payload()), (2, self.nonce), (3, self.expires_at_ms), (4, tag))


class Refusal(Exception):
    """`code` is the API's error code, `timeout`, or `transport` if the connection failed."""

    def __init__(self, code, text, first_index=None, **fields):
        self.fields = {"result": code, "text": text[:240], "first_index": first_index, **fields}


def convert_grpc_error(error):
    trailers = {
        key: value
        for metadata in (error.initial_metadata(), error.trailing_metadata())
        for key, value in metadata or ()
    }
    default = "timeout" if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED else "transport"
    first_index = trailers.get("stockade-first-index")
    return Refusal(
        trailers.get("stockade-error-code", default),
        error.details() or "",
        first_index and int(first_index),
        status_code=error.code().name,
        cause=trailers.get("stockade-cause"),
        retry_after_ms=trailers.get("stockade-retry-after-ms"),
    )


class Workload:
    def __init__(self, group, seed):
        self.group, self.generator, self.tasks, self.channels = group, random.Random(seed), set(), {}
        self.messages, self.saved, self.saved_once = [], collections.deque(maxlen=50000), collections.deque(maxlen=50)
        # The next index of the gRPC subscription without results, and of that with results.
        self.subscribed_indexes = [0, 0]
        self.message_count = self.height = self.client_index = 0
        self.has_service, self.is_submitting, self.failures = group.settings["has_service"], True, []

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.finish_task)
        return task

    def finish_task(self, task):
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.failures.append(task.exception())

    def get_method(self, replica, name, kind="unary_unary"):
        if replica.slot not in self.channels:
            self.channels[replica.slot] = grpc.aio.insecure_channel(replica.address, CHANNEL_OPTIONS)
        return getattr(self.channels[replica.slot], kind)(f"/stockade.v1.Stockade/{name}")

    async def call_grpc(self, replica, name, request, timeout_s=REQUEST_TIMEOUT_S):
        try:
            return Fields(await self.get_method(replica, name)(request, timeout=timeout_s))
        except grpc.aio.AioRpcError as error:
            raise convert_grpc_error(error) from None

    async def call_json(self, replica, path, document=None, timeout_s=REQUEST_TIMEOUT_S):
        body, writer = json.dumps(document).encode() if document else b"", None
        try:
            async with asyncio.timeout(timeout_s):
                reader, writer = await asyncio.open_connection(*replica.address.split(":"))
                writer.write(
                    f"{'POST' if body else 'GET'} {path} HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                    + body
                )
                headers, _, response_body = (await reader.read()).partition(b"\r\n\r\n")
                reply = json.loads(response_body)
        except TimeoutError:
            raise Refusal("timeout", "") from None
        except (OSError, ValueError) as error:
            raise Refusal("transport", repr(error)) from None
        finally:
            if writer:
                writer.transport.abort()
        if "error" in reply:
            error = reply["error"]
            raise Refusal(
                error["code"],
                error["message"],
                error.get("first_index"),
                status_code=int(headers.split()[1]),
                cause=error.get("cause"),
                retry_after_ms=error.get("retry_after_ms"),
            )
        return reply

    def describe_request(self, replica):
        return {
            "slot": replica.slot,
            "sent_at": self.group.get_time(),
            "process_started_at": replica.started_at,
            "disk": replica.disk,
            "is_previous_release": replica.is_previous_release,
            "known_epoch": replica.status["epoch"] if replica.status else 0,
        }

    async def record_request(self, kind, replica, coroutine, **fields):
        fields.update(self.describe_request(replica))
        replica.in_flight_count += 1
        try:
            fields.update(await coroutine)
        except Refusal as refusal:
            fields.update(refusal.fields)
        finally:
            replica.in_flight_count -= 1
        self.group.record_event(kind, **fields)
        return fields

    def create_message(self, size_bytes=None, lifetime_ms=None, is_once=None, allows_retry=None):
        generator, settings = self.generator, self.group.settings
        if is_once is None:
            is_once = settings["has_service"] and size_bytes is None and generator.random() < 0.05
        if size_bytes is None:
            size_bytes = generator.choices(
                list(PAYLOAD_WEIGHTS),
                [weight * (settings["large_scale"] if size > 32000 else 1) for size, weight in PAYLOAD_WEIGHTS.items()],
            )[0]
            if size_bytes > 32000 and generator.random() < 0.7:
                size_bytes -= generator.randrange(80)
        if lifetime_ms is None:
            longest_ms = settings["max_lifetime_ms"] * 3 // 4
            lifetime_ms = generator.choice(
                [generator.randrange(-50, 250), generator.randrange(3000), *[longest_ms] * 4]
            )
        message = Message(
            self.group.group_id,
            generator.randbytes(generator.choice([8, 16, 32])),
            get_unix_ms() + lifetime_ms,
            size_bytes,
            is_once,
            generator.random() < 0.75 if allows_retry is None else allows_retry,
        )
        self.messages.append(message)
        return message

    def mark_saved(self, message, index, height):
        if message.index is None:
            message.index = index
            self.saved.append(message)
            if message.is_once:
                self.saved_once.append(message)
        self.message_count, self.height = max(self.message_count, index + 1), max(self.height, height)

    def choose_replica(self, is_skewed=False, includes_followers=False):
        replicas = [
            replica
            for replica in (self.group.list_nodes() if includes_followers else self.group.replicas.values())
            if replica.process and replica.in_flight_count < MAX_IN_FLIGHT_COUNT
        ]
        weights = [1 / (rank + 1) ** (1.3 if is_skewed else 0) for rank in range(len(replicas))]
        return self.generator.choices(replicas, weights)[0] if replicas else None

    def record_attempt(self, messages):
        self.group.record_event(
            "attempt", messages=[[item.id, item.expires_at_ms, item.size_bytes] for item in messages]
        )

    async def submit_message(self, replica, message, uses_json=None, waits_for_result=False):
        async def send_request():
            answer, timeout_s = None, REQUEST_TIMEOUT_S + 10 * waits_for_result
            if self.generator.random() < 0.5 if uses_json is None else uses_json:
                reply = await self.call_json(
                    replica,
                    "/v1/messages",
                    {
                        "payload": encode_base64(message.create_payload()),
                        "nonce": encode_base64(message.nonce),
                        "expires_at_ms": message.expires_at_ms,
                        **({"wait_for_result": True} if waits_for_result else {}),
                    },
                    timeout_s,
                )
                index, height, receipt = reply["index"], reply["height"], reply["receipt"]
                answer = describe_json_result(reply) if waits_for_result else None
            else:
                reply = await self.call_grpc(
                    replica,
                    "Submit",
                    message.encode_submission() + encode_fields((5, int(waits_for_result))),
                    timeout_s,
                )
                if waits_for_result and 10 in reply:
                    refusal = Fields(reply.get_bytes(10))
                    answer = {
                        "error": ERROR_CODES[refusal.get_integer(2)],
                        "error_text": refusal.get_bytes(3).decode()[:200],
                    }
                elif waits_for_result:
                    answer = {"value": compress_result(reply.get_bytes(8)), "proof": encode_base64(reply.get_bytes(9))}
                index, height, receipt = reply.get_integer(2), reply.get_integer(3), encode_base64(reply.get_bytes(4))
            self.mark_saved(message, index, height)
            return {"result": "saved", "index": index, "height": height, "receipt": receipt, "answer": answer}

        self.record_attempt([message])
        return await self.record_request("submit", replica, send_request(), id=message.id, is_once=message.is_once)

    async def submit_with_retries(self, message):
        for _ in range(6 if message.allows_retry else 1):
            replica = self.choose_replica(is_skewed=True)
            if replica and (
                await self.submit_message(
                    replica, message, waits_for_result=self.has_service and self.generator.random() < 0.2
                )
            )["result"] in ("saved", "expired"):
                return
            await asyncio.sleep(self.generator.uniform(0.1, 2))

    async def submit_stream(self, replica, messages):
        async def send_request():
            groups, refusals, fields = [], [], {"result": "complete"}
            batch = encode_fields(*((1, message.encode_submission(tag)) for tag, message in enumerate(messages)))
            try:
                method = self.get_method(replica, "SubmitStream", "stream_stream")
                async for encoding in method(iter([batch]), timeout=REQUEST_TIMEOUT_S):
                    reply = Fields(encoding)
                    for item in map(Fields, reply.get(1, [])):
                        tags, leaves, proof = decode_packed(item[3]), decode_packed(item[4]), item.get_bytes(2)
                        groups.append(
                            {
                                "tags": tags,
                                "leaves": leaves,
                                "proof": encode_base64(proof),
                                "siblings": encode_base64(item.get_bytes(5)),
                                "time": self.group.get_time(),
                            }
                        )
                        for tag, leaf in zip(tags, leaves, strict=False):
                            self.mark_saved(
                                messages[tag], int.from_bytes(proof[84:92], "little") + leaf, item.get_integer(1)
                            )
                    refusals += [
                        {
                            "tags": decode_packed(item[1]),
                            "result": ERROR_CODES[item.get_integer(2)],
                            "text": item.get_bytes(3).decode()[:160],
                            "retry_after_ms": item.get_integer(4),
                            "cause": item.get_bytes(5).decode(),
                        }
                        for item in map(Fields, reply.get(2, []))
                    ]
            except grpc.aio.AioRpcError as error:
                fields = convert_grpc_error(error).fields
            return {**fields, "groups": groups, "refusals": refusals}

        self.record_attempt(messages)
        return await self.record_request("stream", replica, send_request(), ids=[message.id for message in messages])

    async def lookup_message(self, replica, message, states_expiry=None):
        states_expiry = self.generator.random() < 0.7 if states_expiry is None else states_expiry

        async def send_request():
            if self.generator.random() < 0.5:
                query = f"?expires_at_ms={message.expires_at_ms}" if states_expiry else ""
                reply = await self.call_json(replica, f"/v1/messages/{message.id}{query}")
                return {"result": reply["status"], **{key: reply.get(key) for key in ("index", "height", "receipt")}}
            request = encode_fields(
                (1, bytes.fromhex(message.id)), (2, message.expires_at_ms if states_expiry else None)
            )
            reply = await self.call_grpc(replica, "Lookup", request)
            return {
                "result": LOOKUP_STATES[reply.get_integer(1)],
                "index": reply.get_integer(2),
                "height": reply.get_integer(3),
                "receipt": encode_base64(reply.get_bytes(4)),
            }

        return await self.record_request("lookup", replica, send_request(), id=message.id, states_expiry=states_expiry)

    def describe_page(self, page):
        sections = [
            {
                "height": section.get_integer(1),
                "siblings": encode_base64(section.get_bytes(3)),
                "ids": [
                    compute_message_id(
                        self.group.group_id, item.get_bytes(2), item.get_integer(3), item.get_bytes(1)
                    ).hex()
                    for item in map(Fields, section.get(2, []))
                ],
                "results": describe_block_results(section.get_bytes(4)) if 4 in section else None,
            }
            for section in map(Fields, page.get(2, []))
        ]
        return {
            "result": "page",
            "page_first_index": page.get_integer(1),
            "sections": sections,
            "proof": encode_base64(page.get_bytes(3)),
            "count": sum(len(section["ids"]) for section in sections),
        }

    async def read_page(
        self, replica, from_index, limit, uses_json=None, has_results=False, has_proofs=False, allows_stale=False
    ):
        async def send_request():
            if not (self.generator.random() < 0.5 if uses_json is None else uses_json):
                return self.describe_page(
                    await self.call_grpc(
                        replica,
                        "Read",
                        encode_fields(
                            (1, from_index),
                            (2, limit),
                            (3, int(allows_stale)),
                            (4, int(has_results)),
                            (5, int(has_proofs)),
                        ),
                    )
                )
            options = "&results=true" * has_results + "&proofs=true" * has_proofs + "&allow_stale=true" * allows_stale
            reply = await self.call_json(replica, f"/v1/messages?from_index={from_index}&limit={limit}{options}")
            ids = [
                compute_message_id(
                    self.group.group_id,
                    base64.b64decode(item["nonce"]),
                    item["expires_at_ms"],
                    base64.b64decode(item["payload"]),
                ).hex()
                for item in reply["messages"]
            ]
            is_consistent = reply["next_index"] == from_index + len(ids) and (
                [(item["index"], item["message_id"]) for item in reply["messages"]] == list(enumerate(ids, from_index))
            )
            return {
                "result": "page",
                "ids": ids,
                "count": len(ids),
                "is_consistent": is_consistent,
                "answers": list(map(describe_json_result, reply["messages"])) if has_results else None,
                "receipts": [item["receipt"] for item in reply["messages"]] if has_proofs else None,
            }

        return await self.record_request(
            "read",
            replica,
            send_request(),
            from_index=from_index,
            limit=limit,
            has_results=has_results,
            has_proofs=has_proofs,
            allows_stale=allows_stale,
        )

    async def read_result(self, replica, index, allows_stale=False):
        async def send_request():
            if self.generator.random() < 0.5:
                reply = await self.call_json(replica, f"/v1/results/{index}" + "?allow_stale=true" * allows_stale)
                return {"result": "result", "height": reply["height"], "answer": describe_json_result(reply)}
            reply = await self.call_grpc(replica, "GetResult", encode_fields((1, index), (2, int(allows_stale))))
            return {
                "result": "result",
                "height": reply.get_integer(1),
                "answer": {"value": compress_result(reply.get_bytes(2)), "proof": encode_base64(reply.get_bytes(5))},
            }

        return await self.record_request("result", replica, send_request(), index=index, allows_stale=allows_stale)

    async def read_listed_results(self, replica, indexes):
        async def send_request():
            reply = await self.call_grpc(
                replica, "GetResults", encode_fields((1, struct.pack(f"<{len(indexes)}Q", *indexes)))
            )
            return {"result": "results", "blocks": list(map(describe_block_results, reply.get(1, [])))}

        return await self.record_request("result", replica, send_request(), index=indexes[0], indexes=indexes)

    async def query_service(self, replica, min_height=0, query=b"state"):
        async def send_request():
            if self.generator.random() < 0.5:
                reply = await self.call_json(
                    replica,
                    "/v1/queries",
                    {"query": encode_base64(query), "min_height": min_height},
                    REQUEST_TIMEOUT_S + 10,
                )
                return {"result": "answer", "height": reply["height"], "value": reply["result"]}
            reply = await self.call_grpc(
                replica, "Query", encode_fields((1, query), (2, min_height)), REQUEST_TIMEOUT_S + 10
            )
            return {"result": "answer", "height": reply.get_integer(1), "value": encode_base64(reply.get_bytes(2))}

        return await self.record_request(
            "query",
            replica,
            send_request(),
            min_height=min_height,
            is_valid=query == b"state",
            has_service=replica.has_service,
        )

    async def read_ids(self, replica, from_index):
        async def send_request():
            text = (await self.call_grpc(replica, "ReadIds", encode_fields((1, from_index)))).get_bytes(1).hex()
            ids = [text[offset : offset + 64] for offset in range(0, len(text), 64)]
            return {"result": "page", "ids": ids, "count": len(ids), "is_consistent": True}

        return await self.record_request("read", replica, send_request(), from_index=from_index, has_ids_only=True)

    async def read_block(self, replica, height):
        async def send_request():
            return {"result": "block", "proof": (await self.call_json(replica, f"/v1/blocks/{height}"))["block_proof"]}

        return await self.record_request("block", replica, send_request(), height=height)

    async def read_epochs(self, replica):
        async def send_request():
            reply = await self.call_grpc(replica, "GetEpochs", encode_fields((1, 1)))
            return {
                "result": "epochs",
                "genesis": encode_base64(reply.get_bytes(1)),
                "proofs": list(map(encode_base64, reply.get(2, []))),
            }

        return await self.record_request("epochs", replica, send_request())

    async def read_status(self, replica):
        async def send_request():
            process, status, group = replica.process, await self.call_json(replica, "/v1/status"), self.group
            if process is replica.process:
                replica.status, replica.status_at = status, group.get_time()
            states = {member["replica"]: member["state"] for member in status["members"]}
            if status["epoch"] > group.epoch:
                group.epoch = status["epoch"]
                self.start_task(self.read_epochs(replica))
            if status["epoch"] == group.epoch and status["is_ready"] and not replica.is_follower:
                group.members = {slot for slot, state in states.items() if state != "removed"}
                group.convicted = {item["replica"] for item in status["sanctions"] if item["class"] != "statistical"}
            keys = [
                "role",
                "is_ready",
                "epoch",
                "view",
                "leader",
                "height",
                "group_height",
                "message_count",
                "first_index",
                "damaged_block_count",
                "voters",
                "service_applied_height",
                "is_service_current",
                "snapshot_heights",
                "sanctions",
                "complaints",
                "has_restored_messages",
                "suspicion",
                "is_caught_up",
                "block_timestamp_ms",
                "unordered_bytes",
                "live_message_count",
            ]
            keys += [
                "held_ranges",
                "damaged_ranges",
                "held_results",
                "service_state",
                "service_error",
                "sync_error",
                "retention_s",
            ]
            return {
                "result": "status",
                "states": states,
                "cause": (status["problem"] or {}).get("cause"),
                "violators": [
                    peer["replica"]
                    for peer in status["peers"]
                    if peer["has_violated_protocol"] or peer["rejected_frame_count"]
                ],
                **{key: status[key] for key in keys},
                **({"follower": status.get("follower")} if replica.is_follower else {}),
            }

        return await self.record_request("status", replica, send_request())

    async def probe_replica(self, replica):
        """Asks for data that another reply has already proved."""
        if self.saved:
            message = self.generator.choice([self.saved[-1], self.generator.choice(self.saved)])
            probes = [
                self.lookup_message(replica, message),
                self.read_page(replica, self.message_count - 1, 1),
                self.read_block(replica, self.height),
            ]
            if self.has_service and replica.in_flight_count < MAX_IN_FLIGHT_COUNT // 3:
                self.start_task(self.read_result(replica, message.index))
                if replica.has_service:
                    self.start_task(self.query_service(replica))
            message = self.generator.choice([message, *list(self.saved_once)[-1:]])
            if replica.is_follower:
                if self.generator.random() < 0.03:
                    self.start_task(self.submit_message(replica, self.create_message(10, allows_retry=False)))
            elif (
                message.size_bytes < 70000
                and self.group.settings["load_scale"]
                and replica.in_flight_count < MAX_IN_FLIGHT_COUNT
            ):
                self.start_task(self.submit_message(replica, message))
            await asyncio.gather(*probes)

    async def monitor_replica(self, replica):
        next_index, started_at, iteration = 0, None, 0
        while True:
            self.group.detect_exit(replica)
            if not replica.process:
                await asyncio.sleep(0.01)
                continue
            is_probing, iteration = self.group.get_time() < replica.probe_until, iteration + 1
            await asyncio.gather(self.read_status(replica), self.probe_replica(replica))
            if started_at != replica.started_at:
                next_index, started_at = 0, replica.started_at
            if iteration % 3 == 0:
                reply = await self.read_ids(replica, next_index)
                next_index = reply.get("first_index") or next_index + reply.get("count", 0)
            if replica.is_ready():
                replica.probe_until = min(replica.probe_until, self.group.get_time() + 0.3)
            await asyncio.sleep((0.04 if is_probing else 0.3) * max(1, len(self.group.replicas) / 5))

    async def follow_subscription(self, has_results=False):
        next_index = 0
        while True:
            await asyncio.sleep(0.05)
            if not (replica := self.choose_replica(includes_followers=True)):
                continue
            fields = {**self.describe_request(replica), "has_results": has_results, "has_proofs": has_results}
            method = self.get_method(replica, "Subscribe", "unary_stream")
            try:
                async for encoding in method(
                    encode_fields((1, next_index), (4, int(has_results)), (5, int(has_results))),
                    timeout=self.generator.uniform(1, 5),
                ):
                    page = self.describe_page(Fields(encoding))
                    self.group.record_event("subscription", **fields, **page, from_index=next_index)
                    next_index += page["count"]
                    self.subscribed_indexes[has_results] = next_index
            except grpc.aio.AioRpcError as error:
                refusal = convert_grpc_error(error).fields
                self.group.record_event("subscription", **fields, **refusal, from_index=next_index)
                statuses = [item.status for item in self.group.replicas.values() if item.status]
                if refusal["result"] == "pruned" and statuses:
                    next_index = max(next_index, min(status["first_index"] for status in statuses))

    async def follow_client_subscription(self):
        """Reads the output of `stockade subscribe`, which uses the Rust client and its failover."""
        has_results = self.group.settings["has_service"]
        options = ["--results"] * has_results + [
            f"--follower=http://{follower.address}" for follower in self.group.followers.values()
        ]
        while True:
            process = start_process(
                [
                    self.group.tested_binary,
                    "subscribe",
                    "--group",
                    self.group.group_path,
                    "--json",
                    *options,
                    "--from-index",
                    self.client_index,
                ],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
            reader, unread = asyncio.StreamReader(1 << 22), b""
            transport, _ = await asyncio.get_running_loop().connect_read_pipe(
                lambda reader=reader: asyncio.StreamReaderProtocol(reader), process.stdout
            )
            try:
                while data := await reader.read(1 << 22):
                    *lines, unread = (unread + data).split(b"\n")
                    entries = list(map(json.loads, lines))
                    indexes = list(range(self.client_index, self.client_index + len(entries)))
                    self.group.record_event(
                        "client_page",
                        result="page",
                        from_index=self.client_index,
                        ids=[entry["message_id"] for entry in entries],
                        has_results=has_results,
                        has_proofs=has_results,
                        answers=list(map(describe_json_result, entries)) if has_results else None,
                        is_consistent=[entry["index"] for entry in entries] == indexes,
                    )
                    self.client_index += len(entries)
            finally:
                transport.close()
                process.kill()
                process.wait()
            text = process.stderr.read().decode()[-300:]
            self.group.record_event(
                "failure",
                name="client_subscription_ended",
                detail=f"at index {self.client_index}: {text}",
                is_note="pruned" in text or self.client_index == 0,
            )
            await asyncio.sleep(1)
            if "pruned" in text:
                self.client_index = self.message_count

    async def generate_requests(self):
        generator, scale = self.generator, self.group.settings["load_scale"]
        while scale:
            await asyncio.sleep(generator.expovariate(150 * scale))
            operation = generator.choices(
                ["submit", "stream", "retry", "lookup", "read", "result", "results", "query"],
                [50, 8, 30, 40, 14, 14, 4, 8],
            )[0]
            if not self.is_submitting or not self.choose_replica():
                continue
            replica = self.choose_replica(includes_followers=operation not in ("submit", "stream", "retry"))
            if operation == "submit" or not self.messages:
                message = self.create_message()
                for _ in range(
                    3 if message.allows_retry and message.size_bytes < 70000 and generator.random() < 0.1 else 1
                ):
                    self.start_task(self.submit_with_retries(message))
                continue
            message = generator.choice(self.messages[-generator.choice([30, 500, 4000, len(self.messages)]) :])
            if operation == "stream":
                messages = [
                    self.create_message(generator.choice([0, 64, 700])) for _ in range(generator.randrange(1, 60))
                ]
                duplicates = [item for item in (message, messages[0]) if item.allows_retry and item.size_bytes < 70000]
                self.start_task(self.submit_stream(self.choose_replica(is_skewed=True), messages + duplicates))
            elif operation == "retry" and message.allows_retry:
                self.start_task(self.submit_message(replica, message))
            elif operation == "read":
                from_index = max(
                    0, self.message_count - generator.randrange(generator.choice([50, self.message_count + 1]))
                )
                self.start_task(
                    self.read_page(
                        replica,
                        from_index,
                        generator.choice([1, 10, 100]),
                        None,
                        self.has_service and generator.random() < 0.5,
                        generator.random() < 0.4,
                        generator.random() < 0.1,
                    )
                )
            elif operation in ("result", "results", "query"):
                if not self.has_service or not self.message_count:
                    continue
                window = range(
                    max(0, self.message_count - generator.choice([5, 500, self.message_count])), self.message_count
                )
                if operation == "result":
                    self.start_task(self.read_result(replica, generator.choice(window), generator.random() < 0.2))
                elif operation == "results":
                    self.start_task(
                        self.read_listed_results(
                            replica, sorted(generator.sample(window, min(len(window), generator.choice([2, 20]))))
                        )
                    )
                else:
                    self.start_task(
                        self.query_service(
                            replica,
                            generator.choice([0, self.height + generator.randrange(30)]),
                            generator.choices([b"state", b"other"], [9, 1])[0],
                        )
                    )
            else:
                self.start_task(self.lookup_message(replica, message))

    def start_clients(self):
        for replica in self.group.list_nodes():
            self.start_task(self.monitor_replica(replica))
        self.start_task(self.generate_requests())
        if not self.group.settings["background_rate"]:
            self.start_task(self.follow_subscription())
            if self.group.settings["has_service"]:
                self.start_task(self.follow_subscription(has_results=True))
            self.start_task(self.follow_client_subscription())

    async def stop_clients(self):
        tasks = list(self.tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for channel in self.channels.values():
            await channel.close()
