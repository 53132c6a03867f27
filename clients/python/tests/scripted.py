"""Servers that answer by request, so that a client's copies and retries change no verdict."""

import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from waypoint import WaypointError
from waypoint._resp import Decoder, Status

Answer = Callable[..., Any]
"""Takes a command's arguments, and returns its reply."""


def encoded(reply: Any) -> bytes:
    match reply:
        case None:
            return b"$-1\r\n"
        case WaypointError():
            return f"-{reply}\r\n".encode()
        case Status():
            return b"+%b\r\n" % reply
        case int():
            return b":%d\r\n" % reply
        case list():
            return b"*%d\r\n%b" % (len(reply), b"".join(map(encoded, reply)))
    return b"$%d\r\n%b\r\n" % (len(reply), reply)


class Node(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, answers: dict[str, Answer]) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port = self.server_address[1]
        self.addr = f"127.0.0.1:{self.port}"
        self.paused = False
        self.heard: list[list[bytes]] = []
        self.answers: dict[str, Answer] = {
            "PING": lambda: Status(b"PONG"),
            "WP.UNORDERED": lambda: Status(b"OK"),
            "CLIENT": lambda *_: Status(b"OK"),
            "CLUSTER": lambda _: [],
            "TIME": lambda: [b"%d" % part for part in divmod(time.time_ns() // 1000, 10**6)],
            **answers,
        }

    def finish_request(self, request: Any, client_address: Any) -> None:
        commands = Decoder()
        with suppress(ConnectionError):
            while data := request.recv(4096):
                for name, *args in commands.feed(data):
                    self.heard.append([name, *args])
                    if not self.paused:
                        request.sendall(encoded(self.answers[name.decode()](*args)))

    def count(self, name: bytes) -> int:
        return sum(command[0] == name for command in self.heard)


@contextmanager
def node(answers: dict[str, Answer]) -> Iterator[Node]:
    with Node(answers) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()
