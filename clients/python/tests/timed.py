"""This client's load for the fault suite, whose clients_test.go describes the plan and the output."""

import asyncio
import json
import sys
import threading
import time
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from waypoint import AsyncClient, Client, Session, WaypointError
from waypoint._commands import Call, Commands
from waypoint._io import finish

Load = dict[str, Any]
_name: ContextVar[str] = ContextVar("name")


def connect(form: type[Client] | type[AsyncClient], load: Load) -> Commands:
    def report(call: Call) -> None:
        times = {"start": call.start_ns, "took": time.time_ns() - call.start_ns, "waited": int(call.waited * 1e9)}
        line = {"load": _name.get(), "attempts": call.attempts, "error": str(call.error or "")}
        sys.stdout.write(json.dumps(line | times) + "\n")
        sys.stdout.flush()

    return form(load["addrs"], trace=report)._commands


async def call_forever(cache: Commands, load: Load) -> None:
    value = b"v" * load["setBytes"]
    _name.set(load["name"])
    while True:
        with Session.from_token(load["token"] or "new"), suppress(WaypointError):  # the trace reports it
            await (cache.set(load["key"], value, None) if value else cache.get(load["key"]))
        await cache.backend.sleep(load["pauseMs"] / 1000)


def callers(form: type[Client] | type[AsyncClient], plan: list[Load]) -> list[Any]:
    caches = {load["client"]: connect(form, load) for load in plan}
    return [call_forever(caches[load["client"]], load) for load in plan for _ in range(load["callers"])]


async def run_async(plan: list[Load]) -> None:
    await asyncio.gather(*callers(AsyncClient, plan))


if __name__ == "__main__":
    if sys.argv[1] == "asyncio":
        asyncio.run(run_async(json.loads(sys.argv[2])))
    for caller in callers(Client, json.loads(sys.argv[2])):
        threading.Thread(target=finish, args=(caller,)).start()
