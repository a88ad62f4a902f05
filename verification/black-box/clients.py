"""Blocking Gremlin clients for HTTP and WebSocket, which send scripts and classify each outcome."""
import base64
import http.client
import io
import json
import os
import socket
import ssl
import struct
import time
import uuid
from dataclasses import dataclass
from typing import Any

OK, RETRYABLE, UNKNOWN, CONSTRAINT, INVALID = "OK", "RETRYABLE", "UNKNOWN_OUTCOME", "CONSTRAINT_VIOLATION", "INVALID_REQUEST"
UNDOCUMENTED = "UNDOCUMENTED"
TIMEOUT_SECONDS = 8


@dataclass
class Endpoint:
    host: str
    port: int
    tls_context: ssl.SSLContext | None
    # USER:PASSWORD, or empty for a cluster without users.
    credentials: str = ""

    def get_headers(self) -> dict[str, str]:
        return {"Authorization": f"Basic {base64.b64encode(self.credentials.encode()).decode()}"} if self.credentials else {}


@dataclass
class Response:
    """`data` holds the results, or else the error message. The times are those of `time.monotonic`, which all processes share."""

    outcome: str
    data: Any
    start_time: float
    end_time: float
    script: str


def classify_error(message: str) -> str:
    prefix = message.split(":")[0]
    return prefix if prefix in (RETRYABLE, UNKNOWN, CONSTRAINT, INVALID) else UNDOCUMENTED


def remove_types(value: Any) -> Any:
    """Converts GraphSON 3 to plain JSON."""
    if not isinstance(value, dict):
        return [remove_types(item) for item in value] if isinstance(value, list) else value
    content = remove_types(value["@value"])
    return dict(zip(content[::2], content[1::2])) if value["@type"] == "g:Map" else content


class GraphBinaryReader:
    """Decodes the types of GraphBinary 1 that the workloads return."""

    SCALAR_FORMATS = {0x01: ">i", 0x02: ">q", 0x07: ">d", 0x08: ">f", 0x27: ">?"}
    STRING, LIST, MAP = 0x03, 0x09, 0x0A

    def __init__(self, content: bytes) -> None:
        self.stream = io.BytesIO(content)

    def read_scalar(self, scalar_format: str) -> Any:
        return struct.unpack(scalar_format, self.stream.read(struct.calcsize(scalar_format)))[0]

    def read_value(self, type_code: int | None = None) -> Any:
        type_code = self.read_scalar(">B") if type_code is None else type_code
        return None if self.read_scalar(">?") else self.read_content(type_code)

    def read_content(self, type_code: int) -> Any:
        if type_code in self.SCALAR_FORMATS:
            return self.read_scalar(self.SCALAR_FORMATS[type_code])
        length = self.read_scalar(">i")
        if type_code == self.STRING:
            return self.stream.read(length).decode()
        if type_code == self.LIST:
            return [self.read_value() for _ in range(length)]
        if type_code == self.MAP:
            return {self.read_value(): self.read_value() for _ in range(length)}
        raise ValueError(f"unsupported type_code={type_code:#x}")

    def read_response(self) -> tuple[int, str, Any]:
        """Returns the status code, the status message and the results."""
        self.stream.read(1)
        if not self.read_scalar(">?"):
            self.stream.read(16)
        code, message = self.read_scalar(">i"), self.read_value(self.STRING)
        for _ in ("status attributes", "result metadata"):
            self.read_content(self.MAP)
        return code, message, self.read_value()


def encode_graphbinary(value: Any) -> bytes:
    """Encodes a string, a long or a map of those, with its type."""
    if isinstance(value, str):
        return b"\x03\0" + struct.pack(">i", len(value.encode())) + value.encode()
    if isinstance(value, dict):
        return b"\x0a\0" + struct.pack(">i", len(value)) + b"".join(encode_graphbinary(item) for pair in value.items() for item in pair)
    return b"\x02\0" + struct.pack(">q", value)


class HttpClient:
    def __init__(self, endpoint: Endpoint, timeout: float = TIMEOUT_SECONDS) -> None:
        self.headers = {"Accept": "application/vnd.gremlin-v3.0+json;types=false", **endpoint.get_headers()}
        self.connection = (http.client.HTTPSConnection(endpoint.host, endpoint.port, timeout=timeout, context=endpoint.tls_context)
                           if endpoint.tls_context else http.client.HTTPConnection(endpoint.host, endpoint.port, timeout=timeout))

    def connect(self) -> None:
        if self.connection.sock is None:
            self.connection.connect()

    def send_request(self, method: str, path: str, body: bytes | None = None,
                     content_type: str = "application/json") -> tuple[http.client.HTTPResponse, bytes]:
        """Raises `OSError` if no complete response arrives."""
        try:
            self.connection.request(method, path, body, {"Content-Type": content_type, **self.headers})
            response = self.connection.getresponse()
            return response, response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise OSError(repr(error)) from error

    def run_script(self, script: str, options: dict[str, Any]) -> tuple[str, Any]:
        response, body = self.send_request("POST", "/gremlin", json.dumps({"gremlin": script, **options}).encode())
        document = json.loads(body)
        if response.status == 200:
            return OK, document["result"]["data"] or []
        return classify_error(document["message"]), document["message"]

    def close(self) -> None:
        self.connection.close()


class WebSocketClient:
    def __init__(self, endpoint: Endpoint, is_binary: bool) -> None:
        self.endpoint, self.is_binary = endpoint, is_binary
        self.socket: Any = None
        self.reader: Any = None

    def connect(self) -> None:
        if self.socket is not None:
            return
        host, port, tls_context = self.endpoint.host, self.endpoint.port, self.endpoint.tls_context
        plain_socket = socket.create_connection((host, port), TIMEOUT_SECONDS)
        self.socket = tls_context.wrap_socket(plain_socket, server_hostname=host) if tls_context else plain_socket
        headers = "".join(f"{name}: {value}\r\n" for name, value in self.endpoint.get_headers().items())
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.socket.sendall((f"GET /gremlin HTTP/1.1\r\nHost: {host}:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                             f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                             f"Sec-WebSocket-Version: 13\r\n{headers}\r\n").encode())
        if b" 101 " not in self.reader.readline():
            raise ConnectionError("the server refused the WebSocket handshake")
        while self.reader.readline().strip():
            pass

    def run_script(self, script: str, options: dict[str, Any]) -> tuple[str, Any]:
        self.send_request(script, options)
        return self.read_results()

    def send_request(self, script: str, options: dict[str, Any]) -> None:
        payload = self.encode_request("session" if "session" in options else "", {"gremlin": script, "aliases": {"g": "g"}, **options})
        length = b"\xfe" + struct.pack(">H", len(payload)) if len(payload) < 65536 else b"\xff" + struct.pack(">Q", len(payload))
        self.socket.sendall(b"\x82" + length + bytes(4) + payload)  # A zero mask leaves the payload unchanged.

    def read_results(self) -> tuple[str, Any]:
        results: list[Any] = []
        while True:
            code, message, data = self.decode_response(self.read_message())
            if code not in (200, 204, 206):
                return classify_error(message), message
            results += data or []
            if code != 206:
                return OK, results

    def encode_request(self, processor: str, arguments: dict[str, Any]) -> bytes:
        if self.is_binary:
            return (b"\x20application/vnd.graphbinary-v1.0\x81" + uuid.uuid4().bytes
                    + b"".join(encode_graphbinary(field)[2:] for field in ("eval", processor, arguments)))
        request = {"requestId": {"@type": "g:UUID", "@value": str(uuid.uuid4())}, "op": "eval", "processor": processor, "args": arguments}
        return b"\x21application/vnd.gremlin-v3.0+json" + json.dumps(request).encode()

    def decode_response(self, content: bytes) -> tuple[int, str, Any]:
        if self.is_binary:
            return GraphBinaryReader(content).read_response()
        document = json.loads(content)
        return document["status"]["code"], document["status"]["message"], remove_types(document["result"]["data"])

    def read_message(self) -> bytes:
        message = b""
        while True:
            flags, length = self.read_bytes(2)
            if length >= 126:
                length = int.from_bytes(self.read_bytes(2 if length == 126 else 8), "big")
            content = self.read_bytes(length)
            if flags & 15 == 8:
                raise ConnectionError("the server closed the WebSocket")
            if flags & 15 < 8:
                message += content
                if flags & 128:
                    return message

    def read_bytes(self, byte_count: int) -> bytes:
        content = self.reader.read(byte_count)
        if len(content) < byte_count:
            raise ConnectionError("the server closed the connection")
        return content

    def close(self) -> None:
        if self.socket is not None:
            self.reader.close()
            self.socket.close()
            self.socket = None


def send_script(connection: HttpClient | WebSocketClient, script: str, **options: Any) -> Response:
    start_time = time.monotonic()
    outcome = RETRYABLE  # Until the connection is open, nothing has been sent.
    try:
        connection.connect()
        outcome = UNKNOWN
        outcome, data = connection.run_script(script, options)
    except OSError as error:
        connection.close()
        data = f"connection: {type(error).__name__}"
    return Response(outcome, data, start_time, time.monotonic(), script)


def create_connections(endpoints: list[Endpoint]) -> list[HttpClient | WebSocketClient]:
    connections: list[HttpClient | WebSocketClient] = [HttpClient(endpoint) for endpoint in endpoints]
    connections += [WebSocketClient(endpoint, is_binary) for endpoint in endpoints for is_binary in (False, True)]
    return connections
