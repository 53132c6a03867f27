"""What differs between Client and AsyncClient: `_blocking` and `_asyncio` each provide an IO.

Everything above it is written once, as coroutines. Those of the blocking IO never suspend, so `finish` can run a whole
call without an event loop.
"""

import ssl
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

from ._connection import Attempt
from ._health import Health
from ._resp import Word as Word
from ._shape import Command

T = TypeVar("T")


@dataclass(frozen=True)
class Endpoint:
    """How to connect to a server."""

    host: str
    port: int
    tls: ssl.SSLContext | None
    greeting: Sequence[Sequence[Word]] = field(repr=False)
    health: Health


def join_addr(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Pool(Protocol):
    """The connections to one server."""

    def send(self, commands: Sequence[Command], bulk: bool) -> list[Attempt]:
        """Sends on one connection that is not silent, dialled if need be. Bulk commands hold up no others."""

    def release(self, attempts: Sequence[Attempt]) -> None:
        """Must follow each `send`. It abandons the attempts that are not done."""

    def close(self) -> None:
        """Closes each connection once no call waits on it."""


class IO(Protocol):
    def pool(self, endpoint: Endpoint) -> Pool: ...

    async def wait(self, attempts: Sequence[Attempt], until: float) -> None:
        """Returns when one of the attempts is done or falls silent, and at the latest at a monotonic time."""

    async def sleep(self, seconds: float) -> None: ...


def finish(call: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that does not suspend."""
    try:
        call.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise RuntimeError("a blocking call was suspended")
