"""A cluster of `stratagraph node run` processes with mutual TLS, in the caller's private network and mount namespaces.

Each node has its own loopback address and user id, so a routing rule can cut one link. Each storage and index node has its own ext4
image, so a power cut can discard what it has not synced.
"""
import fcntl
import json
import os
import signal
import ssl
import struct
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from clients import Endpoint, HttpClient

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
MAX_NODE_COUNT = 20
HEAP_MIB = {"front": 640, "storage": 640, "index": 256}


def run_program(*arguments: object) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True, capture_output=True)


def wait_until(condition: Callable[[], object], timeout: float, interval: float = 0.2) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


class Node:
    def __init__(self, cluster: "Cluster", role: str, name: str) -> None:
        number = len(cluster.nodes) + 1
        self.cluster, self.role, self.name = cluster, role, name
        self.host, self.user_id = f"127.0.1.{number}", 60000 + number
        self.port, self.admin_port = cluster.first_port + 2 * number, cluster.first_port + 2 * number + 1
        self.mount_directory = cluster.directory / "disks" / name
        self.image_path = cluster.directory / "disks" / f"{name}.img"
        self.old_image_path = cluster.directory / "disks" / f"{name}.old"
        self.log_path = cluster.directory / "logs" / f"{name}.log"
        self.launcher = cluster.old_launcher or cluster.launcher
        self.process: subprocess.Popen[bytes] | None = None
        self.mount_directory.mkdir()
        self.format_disk()

    def start(self) -> None:
        cluster = self.cluster
        options = {"role": self.role, "name": self.name, "host": self.host, "port": self.port, "admin-port": self.admin_port,
                   "data-directory": self.mount_directory / "data", "secret-file": cluster.directory / "secret",
                   "tls-ca": cluster.certificate_path, "tls-certificate": cluster.certificate_path,
                   "tls-key": cluster.directory / "node.key", **cluster.node_options,
                   "metadata": ",".join(f"{node.name}={node.host}:{node.port}" for node in cluster.list_nodes("storage")[:3])}
        if self.launcher == cluster.old_launcher:
            options.pop("front-cache-percent", None)
        java_options = f"-Xmx{HEAP_MIB[self.role]}m -XX:ActiveProcessorCount=2 -XX:-UsePerfData {cluster.java_options}"
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [self.launcher, "node", "run", *(f"--{key}={value}" for key, value in options.items())],
                stdout=log, stderr=log, stdin=subprocess.DEVNULL, user=self.user_id, cwd=self.mount_directory,
                env={**os.environ, "STRATAGRAPH_JAVA_OPTIONS": java_options})

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number: int) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def is_ready(self) -> bool:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{self.host}:{self.admin_port}/health", timeout=2):
                return True
        except OSError:
            return False

    def fetch_metrics(self) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.host}:{self.admin_port}/metrics", timeout=5) as response:
            return response.read().decode()

    def format_disk(self) -> None:
        self.image_path.unlink(missing_ok=True)
        run_program("truncate", "-s", "1500M", self.image_path)
        run_program("mkfs.ext4", "-q", "-E", f"root_owner={self.user_id}:0", "-J", "size=8", self.image_path)
        self.mount_disk()

    def mount_disk(self) -> None:
        run_program("mount", "-o", "loop,discard,noinit_itable", self.image_path, self.mount_directory)

    def cut_power(self) -> None:
        """Kills the node, and discards its unsynced writes and its restart record. Leaves the disk unmounted."""
        self.send_signal(signal.SIGSTOP)
        descriptor = os.open(self.mount_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.stop()
        self.unmount_disk()
        for path in Path("/dev/shm").glob(f"stratagraph-*-{self.name}-v*"):
            path.unlink()

    def unmount_disk(self) -> None:
        run_program("umount", self.mount_directory)

    def save_disk(self) -> None:
        """Requires an unmounted disk."""
        run_program("cp", "--sparse=always", self.image_path, self.old_image_path)

    def restore_old_disk(self) -> None:
        """Requires an unmounted disk. Keeps the copy of `save_disk`."""
        run_program("cp", "--sparse=always", "--remove-destination", self.old_image_path, self.image_path)
        self.mount_disk()


class Cluster:
    def __init__(self, directory: Path, launcher: Path, first_port: int, node_options: dict[str, object], java_options: str) -> None:
        self.directory, self.launcher, self.first_port = directory, launcher, first_port
        self.node_options, self.java_options = node_options, java_options
        # The release that new nodes and commands run, until the upgrade is finalized.
        self.old_launcher: Path | None = None
        self.nodes: dict[str, Node] = {}
        self.certificate_path = directory / "node.pem"
        for name in ("disks", "logs"):
            (directory / name).mkdir()
        run_program("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        run_program("ip", "link", "set", "lo", "up")
        # The rules of `cut_link` must precede the table of local addresses.
        run_program("ip", "rule", "add", "pref", 100, "lookup", "local")
        run_program("ip", "rule", "del", "pref", 0)
        addresses = ",".join(f"IP:127.0.1.{number}" for number in range(1, MAX_NODE_COUNT + 1))
        run_program("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 90, "-subj",
                    "/CN=node", "-addext", f"subjectAltName={addresses}", "-keyout", directory / "node.key", "-out", self.certificate_path)
        (directory / "secret").write_text(os.urandom(32).hex())
        for name in ("node.key", "secret"):
            (directory / name).chmod(0o640)
        self.tls_context = ssl.create_default_context(cafile=self.certificate_path)

    def add_node(self, role: str) -> Node:
        node = Node(self, role, f"{role}{len(self.list_nodes(role)) + 1}")
        self.nodes[node.name] = node
        return node

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role == role]

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint(node.host, node.port, self.tls_context) for node in self.list_nodes("front")]

    def list_unready_names(self) -> list[str]:
        return [name for name, node in self.nodes.items() if not node.is_ready()]

    def cut_link(self, source: Node, target: Node) -> None:
        """Drops what `source` sends on the connections that it opens to `target`."""
        run_program("ip", "rule", "add", "pref", 10, "uidrange", f"{source.user_id}-{source.user_id}", "to", target.host, "blackhole")

    def drop_responses(self, node: Node) -> None:
        """Drops what `node` sends on the connections that others open to it."""
        run_program("ip", "rule", "add", "pref", 10, "from", node.host, "ipproto", "tcp", "sport", node.port, "blackhole")

    def heal_links(self) -> None:
        run_program("ip", "rule", "flush", "pref", 10)

    def call_admin(self, operation: str, argument: object = None) -> Any:
        """Returns the result from the first front server that gives one, or None."""
        for endpoint in self.list_endpoints():
            client = HttpClient(endpoint, timeout=4)
            try:
                response, body = client.send_request("POST", f"/admin/{operation}", json.dumps(argument).encode(), "application/octet-stream")
                if response.status == 200:
                    return json.loads(body)
            except OSError:
                continue
            finally:
                client.close()
        return None

    def start_command(self, *arguments: object, front_index: int = 0, **options: Any) -> subprocess.Popen[str]:
        front = self.list_nodes("front")[front_index]
        return subprocess.Popen(
            [str(self.old_launcher or self.launcher), *map(str, arguments), "--endpoint", f"{front.host}:{front.port}",
             "--tls-ca", str(self.certificate_path)],
            **{"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **options},
            env={**os.environ, "STRATAGRAPH_JAVA_OPTIONS": "-Xmx300m -XX:TieredStopAtLevel=1"})

    def run_command(self, *arguments: object, timeout: float = 120) -> tuple[int, str]:
        process = self.start_command(*arguments)
        try:
            output = process.communicate(timeout=timeout)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = f"{process.communicate()[0]}\nno exit within timeout={timeout} s"
        return process.returncode, output.strip()

    def close(self) -> None:
        for node in self.nodes.values():
            node.stop()
            node.image_path.unlink(missing_ok=True)
            node.old_image_path.unlink(missing_ok=True)
