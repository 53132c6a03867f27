"""One server: its address, its connections and its health."""

import os
import re
import ssl
import sys
from dataclasses import dataclass, field

from ._health import Health
from ._io import IO, Endpoint, Pool, Word
from .errors import WaypointError


@dataclass(frozen=True)
class Credentials:
    username: str | None
    password: str | None = field(repr=False)
    tls: ssl.SSLContext | None
    name: str | None = None


def _name_of(given: str | None) -> str:
    if given is None:
        return re.sub(r"[^!-~]", "_", os.path.basename("".join(sys.argv[:1]))) or "python"
    if not isinstance(given, str) or not re.fullmatch(r"[!-~]{1,1024}", given):
        raise WaypointError(
            "INVALID", f"the name is {given!r}; use up to 1024 printable ASCII characters, and no space"
        )
    return given


@dataclass
class Wait:
    """Receives what a call waited for, over all its attempts."""

    seconds: float = 0.0
    """For its token, as servers measured."""
    attempts: int = 0
    trip: float = 0.0
    """The usual round trip to the server that answered, which is no wait."""


class Server:
    def __init__(self, addr: str, credentials: Credentials, io: IO, tells_waits: bool) -> None:
        parts = re.fullmatch(r"\[?([^/]+?)\]?:(\d{1,5})", addr)
        if not parts or int(parts[2]) > 65535:
            raise WaypointError("INVALID", f"the address {addr!r} is not host:port")
        greeting: list[list[Word]] = [["WP.UNORDERED"], ["CLIENT", "CAPA", "LABELS"]]
        greeting.append(["CLIENT", "SETNAME", _name_of(credentials.name)])
        if credentials.password is not None:
            greeting.insert(0, ["AUTH", credentials.username or "default", credentials.password])
        if tells_waits:
            greeting.append(["WP.WAITS"])
        self.addr, self.health = addr, Health(addr)
        self.region: bytes | None = None
        """Its region's name, once a server has told that."""
        self.endpoint = endpoint = Endpoint(parts[1], int(parts[2]), credentials.tls, greeting, self.health)
        self.pool, self._plain_writes = io.pool(endpoint), io.pool(endpoint)

    def pool_for(self, command: Word) -> Pool:
        """A connection that has carried a plain write refuses older IDs, such as a message's."""
        return self._plain_writes if command in ("EXPIRE", "PEXPIREAT") else self.pool

    def close(self) -> None:
        self.pool.close()
        self._plain_writes.close()
