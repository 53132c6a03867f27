"""The clients that middleware and `message_headers` use, since they are given none."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol, TypeVar
from weakref import WeakKeyDictionary

from ._commands import Commands
from ._io import finish
from ._locks import holding
from ._token import cluster_of
from .session import Session

T = TypeVar("T")
Work = Callable[[Commands], Coroutine[Any, Any, T]]

_open: WeakKeyDictionary[Commands, None] = WeakKeyDictionary()  # the oldest first
_lock = threading.RLock()


class Runner(Protocol):
    """Uses a client of either kind, in the way that suits the calling code."""

    def __call__(self, home: Commands, work: Work[T], /) -> Awaitable[T]: ...


async def blocking(home: Commands, work: Work[T], /) -> T:
    return await work(home.blocking_twin or home)


async def in_loop(home: Commands, work: Work[T], /) -> T:
    return await (work(home) if home.blocking_twin else asyncio.to_thread(lambda: finish(work(home))))


def opened(client: Commands) -> None:
    holding(_lock, _open.setdefault, client, None)


def closed(client: Commands) -> None:
    holding(_lock, lambda: _open.pop(client, None))


def all_open() -> list[Commands]:
    return holding(_lock, lambda: list(_open))


async def of(session: Session, run: Runner, given: Commands | None = None) -> list[Commands]:
    """The given client, the session's last, or else the oldest. If that has several clusters, also one of each."""
    clients = all_open()
    first = given or next((each for each in clients if each is session._last_client), next(iter(clients), None))
    if not first or not first.backend.several_clusters:
        return [first] if first else []
    by_cluster = {cluster_of(await mark_of(first, run) or ""): first}
    for client in clients:
        if client is not first and client.backend.several_clusters and (mark := await mark_of(client, run)):
            by_cluster.setdefault(cluster_of(mark), client)
    return list(by_cluster.values())


async def mark_of(home: Commands, run: Runner) -> str | None:
    if home.backend.mark_is_due():
        await run(home, lambda client: client.backend.read_mark())
    return home.backend.mark()
