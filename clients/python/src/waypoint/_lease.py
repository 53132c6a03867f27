"""Renews a lease while its loader runs, which holds the caller's own thread or task."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from typing import Any

from ._io import finish

PATIENCE = 60.0
"""How long a caller waits for others' loads, and makes them wait for its own. No slower load could be cached."""
RENEW_EVERY = 0.15
"""Under a third of a lease's term."""
_RENEWALS = int(PATIENCE / RENEW_EVERY)

Renew = Callable[[], Coroutine[Any, Any, bool]]
"""Returns whether the load goes on. A signal's exception may keep its caller from stopping the renewals."""
Renewer = Callable[[Renew], Callable[[], object]]
"""Starts renewing, and returns what stops it."""


def in_thread(renew: Renew) -> Callable[[], object]:
    ended = threading.Event()

    def run() -> None:
        for _ in range(_RENEWALS):
            if ended.wait(RENEW_EVERY) or not finish(renew()):
                return

    threading.Thread(target=run, name="waypoint-lease", daemon=True).start()
    return ended.set


def in_task(renew: Renew) -> Callable[[], object]:
    async def run() -> None:
        for _ in range(_RENEWALS):
            await asyncio.sleep(RENEW_EVERY)
            if not await renew():
                return

    return asyncio.create_task(run()).cancel
