"""Permitted input must not exhaust the heap or the disk of a node, take quadratic time, or stay in memory after its erasure. Usage: resource_limits.py CASE."""
import base64
import contextlib
import http.client
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import common
from deployment import Deployment, run_main, start_deployment, wait_until

FEED_SCHEMA = "change_feed: {retention: 1h}\n"
ADD_VERTICES = "g.inject(ids).unfold().as('key').addV('account').property(T.id,select('key'))"


@contextlib.contextmanager
def start_cluster(schema: str = "indexes: []\n", partition_count: int = 2) -> Iterator[Deployment]:
    with start_deployment(storage_count=1, metadata_count=1, storage_heap_mib=1100,
                          options={"replicas": 1, "partitions": partition_count}) as deployment:
        (deployment.root / "schema.yaml").write_text(schema)
        exit_status, output = deployment.run_admin("schema", "apply", deployment.root / "schema.yaml")
        assert exit_status == 0, output
        yield deployment


def run_concurrently(function: Callable[[int], object], count: int) -> list[object]:
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(function, range(count)))


def has_exhausted_heap(deployment: Deployment, outputs: object = "") -> bool:
    return wait_until(lambda: "OutOfMemoryError" in str(outputs) + "".join(node.read_log() for node in deployment.all_nodes), 5, 1)


def fetch_changes(deployment: Deployment, parameters: str) -> str:
    """Returns the start of the response, or the error."""
    try:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", deployment.nodes["front1"].port, timeout=60)) as connection:
            connection.request("GET", f"/changes?{parameters}")
            return connection.getresponse().read()[:200].decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return repr(error)


def check_batch_rows() -> bool:
    rows = [{"bin": 400_000 + index, "risk": index % 10} for index in range(10_000)]
    script = "g.inject(rows).unfold().as('row').addV('card').property('bin',select('row').select('bin')).count()"
    with start_cluster() as deployment:
        return has_exhausted_heap(deployment, run_concurrently(
            lambda _: [deployment.create_client().send_query(script, {"rows": rows}).data for _ in range(6)], 128))


def check_session_queue() -> bool:
    mime_type = b"application/vnd.gremlin-v3.0+json"
    with start_cluster() as deployment, socket.create_connection(("127.0.0.1", deployment.nodes["front1"].port), 40) as connection:
        connection.sendall(b"GET /gremlin HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                           b"Sec-WebSocket-Key: " + base64.b64encode(bytes(16)) + b"\r\nSec-WebSocket-Version: 13\r\n\r\n")
        assert b" 101 " in connection.recv(4096)

        def discard_responses() -> None:
            with contextlib.suppress(OSError):
                while connection.recv(1 << 16):
                    pass

        threading.Thread(target=discard_responses, daemon=True).start()
        with contextlib.suppress(OSError):
            for index in range(30_000):
                arguments = {"gremlin": "g.addV().property('text',text).count()", "bindings": {"text": f"{index:x>30000}"}, "session": "queue"}
                request = {"requestId": {"@type": "g:UUID", "@value": str(uuid.uuid4())}, "op": "eval", "processor": "session", "args": arguments}
                payload = bytes([len(mime_type)]) + mime_type + json.dumps(request).encode()
                connection.sendall(b"\x82\xfe" + struct.pack(">H", len(payload)) + bytes(4) + payload)
        return has_exhausted_heap(deployment)


def check_pipelined_bodies() -> bool:
    body = json.dumps({"gremlin": "g.inject(rows).unfold().count()", "bindings": {"rows": ["x" * 1000] * 8000}}).encode()
    requests = (b"GET /changes?wait=10&labels=absent HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
                b"POST /gremlin HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
    with start_cluster(FEED_SCHEMA) as deployment, contextlib.ExitStack() as connections:
        with contextlib.suppress(OSError):
            for _ in range(80):
                connections.enter_context(socket.create_connection(("127.0.0.1", deployment.nodes["front1"].port), 20)).sendall(requests)
        return has_exhausted_heap(deployment)


def check_open_transactions() -> bool:
    pages = [{"ids": list(range(start, start + 1000)), "note": "x" * 700} for start in range(0, 30_000, 1000)]
    with start_cluster() as deployment:
        client = deployment.create_client()
        for page in pages:
            client.require_results(ADD_VERTICES + ".property('score',1).property('note',note).count()", page)
        responses = []
        for number in range(30):
            responses.append(client.send_query("g.tx().begin()", session=f"reader{number}"))
            responses += [client.send_query("g.V(ids).values('score').sum()", page, session=f"reader{number}") for page in pages]
        return has_exhausted_heap(deployment, responses)


def check_feed_readers() -> bool:
    with start_cluster(FEED_SCHEMA, 6) as deployment:
        clients = [deployment.create_client() for _ in range(20)]
        run_concurrently(lambda index: [clients[index].require_results("g.addV('payment').property('amount',1).property('memo',memo).count()", {"memo": "m" * 100})
                                        for _ in range(1500)], len(clients))
        return has_exhausted_heap(deployment, run_concurrently(
            lambda _: [fetch_changes(deployment, "cursor=earliest&limit=10000") for _ in range(3)], 800))


def check_large_feed_line() -> bool:
    with start_cluster(FEED_SCHEMA) as deployment:
        deployment.create_client().require_results(
            ADD_VERTICES + ".property('note',note).count()", {"ids": list(range(16_000)), "note": "\u0436" * 1000})
        return has_exhausted_heap(deployment, fetch_changes(deployment, "cursor=earliest"))


def check_large_edges() -> bool:
    with start_cluster("indexes: [{element: edge, label: paid, property: amount, type: long}]\n") as deployment:
        client = deployment.create_client()
        for start in range(0, 9000, 20):
            client.require_results(ADD_VERTICES + ".as('a').addE('paid').to('a').property('amount',select('key')).property('receipt',text).count()",
                                   {"ids": list(range(start, start + 20)), "text": "r" * 30_000})
        search = "g.E().has('paid','amount',gte(0)).count()"
        return has_exhausted_heap(deployment, run_concurrently(lambda _: [deployment.create_client().send_query(search) for _ in range(3)], 40))


def check_composite_ranges() -> bool:
    with start_cluster("indexes: [{label: account, properties: [merchant, number], types: [string, long]}]\n") as deployment:
        return has_exhausted_heap(deployment, deployment.create_client().send_query(
            "g.V().has('account','merchant',merchant).has('number',within(numbers)).count()",
            {"merchant": "m" * 100_000, "numbers": list(range(20_000))}))


def overwrite_values(deployment: Deployment, vertex_count: int, value_bytes: int, write_count: int) -> None:
    """Ends early if the storage node exits."""
    deployment.create_client().require_results(ADD_VERTICES + ".count()", {"ids": list(range(vertex_count))})

    def send_writes(offset: int) -> None:
        client = deployment.create_client()
        for number in range(offset, write_count, 4):
            if deployment.nodes["storage1"].is_running():
                text = base64.b64encode(os.urandom(value_bytes * 3 // 4)).decode()
                client.send_query("g.V(key).property('body',text).count()", {"key": number % vertex_count, "text": text}, evaluationTimeout=3000)

    run_concurrently(send_writes, 4)


def check_many_partitions() -> bool:
    with start_cluster(FEED_SCHEMA, 512) as deployment:
        overwrite_values(deployment, 5000, 20_000, 30_000)
        return has_exhausted_heap(deployment)


def check_small_disk() -> bool:
    """Needs its own mount namespace, as from `unshare --mount`."""
    common.WORK_DIRECTORY = tempfile.mkdtemp(dir=common.WORK_DIRECTORY)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "small-disk", common.WORK_DIRECTORY], check=True)
    with start_cluster(FEED_SCHEMA) as deployment:
        overwrite_values(deployment, 200, 50_000, 45_000)
        return not deployment.nodes["storage1"].is_running()


def check_unique_claims() -> bool:
    indexes = [{"label": "page", "properties": [f"key{number}", "url"], "types": ["long", "string"], "unique": True} for number in range(80)]
    with start_cluster(json.dumps({"indexes": indexes})) as deployment:
        client = deployment.create_client()
        client.require_results("g.addV('page').property(T.id,'page').property('url',url).count()", {"url": "x" * 900_000})
        for number in range(len(indexes)):
            client.send_query(f"g.V('page').property('key{number}',1).count()")
        return client.send_query("g.V('page').drop()").status != 200


def check_composite_upsert() -> bool:
    script = ("g.inject(rows).unfold().as('row').mergeV(select('row').merge([(T.label):'card']))"
              ".option(Merge.onMatch,select('row')).count()")
    bindings = {"rows": [{"issuer": "bank", "number": number} for number in range(10_000)]}
    with start_cluster("indexes: [{label: card, properties: [issuer, number], types: [string, long], unique: true}]\n") as deployment:
        creation, update = [deployment.create_client().send_query(script, bindings) for _ in range(2)]
        assert creation.status == 200, creation
        return update.status != 200 or update.seconds > 8 * creation.seconds + 2


def check_edge_upsert() -> bool:
    merge = "g.inject(keys).unfold().mergeE(project('reference').merge([(T.label):'paid']))"
    bindings = {"ids": list(range(30_000)), "keys": list(range(30_000))}
    with start_cluster("indexes: [{element: edge, label: paid, property: reference, type: long}]\n") as deployment:
        client = deployment.create_client()
        client.require_results(ADD_VERTICES + ".as('a').addE('paid').to('a').property('reference',select('key')).count()", bindings)
        client.require_results(merge + ".count()", bindings)
        search, update = [client.send_query(merge + suffix + ".count()", bindings) for suffix in ("", ".option(Merge.onMatch,['status':'settled'])")]
        return update.status != 200 or update.seconds > 4 * search.seconds + 2


def check_damaged_cache() -> bool:
    """Zeroes the second half of the ahead-of-time cache."""
    with tempfile.TemporaryDirectory(dir=common.WORK_DIRECTORY) as directory:
        os.environ["STRATAGRAPH_AOT_DIRECTORY"] = directory
        with start_cluster() as deployment:
            node = deployment.nodes["storage1"]
            node.process.terminate()
            node.process.wait(300)
            cache_file = next(Path(directory).glob("node-storage1/*.aot"))
            byte_count = cache_file.stat().st_size
            os.truncate(cache_file, byte_count // 2)
            os.truncate(cache_file, byte_count)
            node.start()
            wait_until(lambda: node.get_health() in (200, "exited"), 90)
            return not node.is_running()


def check_idle_cache() -> bool:
    """Takes 14 minutes, since a dropped value may stay in a front server's heap for 10."""
    with start_deployment(storage_count=1, metadata_count=1, front_count=2, options={"replicas": 1}) as deployment:
        reader, writer = deployment.create_client("front1"), deployment.create_client("front2")
        writer.require_results("g.addV('hub').property(T.id,'hub').as('h').constant(1..1000).unfold().addV().addE('member').from('h').iterate()")
        writer.require_results("g.addV().property('flagged',true).property('email','erased@example.com').addE('member').from(V('hub')).iterate()")
        for _ in range(200):
            reader.require_results("g.V('hub').out('member').has('flagged',true).count()")
            time.sleep(0.02)
        writer.require_results("g.V('hub').out('member').has('flagged',true).drop()")
        reader.require_results("g.V('hub').out('member').has('flagged',true).count()")
        for _ in range(780):
            writer.require_results("g.addV('event').iterate()")
            time.sleep(1)
        process_id, dump_file = deployment.nodes["front1"].process.pid, deployment.root / "data" / "heap.hprof"
        subprocess.run([Path(f"/proc/{process_id}/exe").resolve().with_name("jcmd"), str(process_id), "GC.heap_dump", dump_file], check=True)
        return b"erased@example.com" in dump_file.read_bytes()


def main() -> bool:
    has_failed = globals()[f"check_{sys.argv[1]}"]()
    print(f"has_failed={has_failed}")
    return has_failed


run_main(main)
