"""This client's drivers for the stories in clients/conformance, which describe their requests.

"wsgi" is Flask with Client and requests. "asgi" is FastAPI with AsyncClient and httpx.
"""

import asyncio
import json
import logging
import re
import socket
import sys
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Any

import fastapi
import flask
import httpx
import requests
import uvicorn
import werkzeug.serving

import waypoint.asgi
import waypoint.httpx
import waypoint.requests
import waypoint.wsgi
from waypoint import AsyncClient, Change, Client, MessageId, Session, Source, WaypointError
from waypoint.testing import Fake

Step = dict[str, Any]


def show(*values: bytes | None) -> str:
    return ",".join("nil" if value is None else value.decode() for value in values)


def failure(error: WaypointError) -> str:
    return "!TURNEDAWAY" if error.turned_away else f"!{error.code}"


def write_id(step: Step) -> MessageId | None:
    return MessageId(step["headers"], step=step["step"]) if step.get("headers") is not None else None


def row(step: Step, source: Source) -> tuple[str, int]:
    value, _, revision = requests.get(f"{step['url']}/{source}").text.partition(" ")
    if not value:
        raise WaypointError("NOROW", "the database has no such row")
    return value, int(revision)


def page(step: Step, source: Source, keys: list[str]) -> dict[str, tuple[str, int]]:
    lines = requests.post(f"{step['url']}/{source}", data=" ".join(keys)).text.splitlines()
    return {key: (value, int(revision)) for key, value, revision in map(str.split, lines)}


def group_of(key: str) -> str:
    return key.partition("@")[2]


def rows(step: Step, source: Source, keys: list[str]) -> dict[str, tuple[str, int]]:
    return dict.fromkeys(keys, (requests.get(f"{step['url']}/{source}").text, 0))


def lag(step: Step) -> float:
    if step["lagMs"] < 0:
        raise ConnectionError("the standby is down")
    return float(step["lagMs"]) / 1000


async def awaited_lag(step: Step) -> float:
    return lag(step)


def absent_ttl(step: Step) -> float | None:
    return float(step.get("absentMs", 0)) / 1000 or None


def wait_of(step: Step) -> float:
    return float(step.get("waitMs", "inf")) / 1000


def options(addrs: tuple[str, ...]) -> dict[str, Any]:
    if addrs[0] == "patient":
        return {"addrs": addrs[1:], "fallback_after": 5}
    return {"addrs": addrs[1:], "several_clusters": True} if addrs[0] == "several" else {"addrs": addrs}


def fake() -> Fake:
    made = Fake()
    made.define("return redis.call('DECRBY',KEYS[1],ARGV[1])", lambda call, args: call("DECRBY", *args))
    return made


def typed_call(client: Client | AsyncClient, step: Step) -> Any:
    name = re.sub("(?=[A-Z])", "_", step["value"].replace("Del", "Delete").replace("All", "all")).lower()
    args, named = step["args"], {"ttl": step["ttlMs"] / 1000, "write_id": write_id(step)}
    key = step["key"]
    if name == "holdall":
        name, key, args = "hold_all", [key, *args[1:]], args[:1]
    elif name == "hset":
        args = [dict(zip(args[::2], args[1::2], strict=True))]
    elif name == "expire" and args:
        named["when"] = args.pop().replace("Ttl", "_ttl")
    elif name.endswith("incr"):
        args[-1] = int(args[-1])
    return getattr(client, name)(key, *args, **{option: value for option, value in named.items() if value})


def show_result(result: Any) -> str:
    if isinstance(result, dict):
        result = {f"{field}:{value.decode()}" for field, value in result.items()}
    if isinstance(result, set):
        return ",".join(sorted(result))
    return json.dumps(result) if isinstance(result, int) else show(result)


@cache
def blocking(*addrs: str) -> tuple[Client, requests.Session]:
    client = fake().client if addrs == ("fake",) else Client(**options(addrs))
    return client, waypoint.requests.session(client)


def run(client: Client, services: requests.Session, step: Step) -> str:
    key, ttl, session = step["key"], step["ttlMs"] / 1000 or None, Session.current()

    def set_in_thread(key: str) -> None:
        with session:
            client.set(key, key + step["value"])

    match step["op"]:
        case "get":
            return show(client.get(key))
        case "mget":
            return show(*client.mget(step["keys"]))
        case "set":
            client.set(key, step["value"], ttl, write_id=write_id(step))
        case "del":
            client.delete(key, revision=step.get("revision"), write_id=write_id(step))
        case "atomic":
            client.atomic(
                [*(Change(k, step["value"], ttl) for k in step["keys"]), Change(key, None)], write_id=write_id(step)
            )
        case "row":
            return show(
                client.get_or_load_row(
                    key,
                    lambda source: row(step, source),
                    ttl,
                    group=step["group"],
                    standby_lag=partial(lag, step),
                    absent_ttl=absent_ttl(step),
                )
            )
        case "page":
            return show(
                *client.get_or_load_rows(
                    step["keys"],
                    partial(page, step),
                    ttl,
                    group=group_of,
                    standby_lag=partial(lag, step),
                    absent_ttl=absent_ttl(step),
                )
            )
        case "fallbacks":
            return str(client.fallbacks)
        case "invalidate":
            client.invalidate(step["group"])
        case "warm":
            return "/".join(map(str, client.warm(step["keys"], partial(rows, step), ttl, group=step["group"])))
        case "load":
            return show(client.get_or_load(key, lambda: requests.get(step["url"]).content, ttl, wait=wait_of(step)))
        case "consume":
            with Session.from_headers(step["headers"]):
                return " ".join([run(client, services, each) for each in step["steps"]])
        case "spread":
            with ThreadPoolExecutor(16) as threads:
                list(threads.map(set_in_thread, step["keys"]))
        case "call":
            return services.post(step["url"], data=step["value"].encode()).text
        case "wait":
            return requests.get(step["url"]).text
        case "decide":
            return show_result(typed_call(client, step))
        case "watch":
            for seen, event in enumerate(client.watch(step["keys"] or (), prefix=step["group"])):
                if event.kind != "progress" and show(client.get(key)) == step["value"]:
                    return str(step["value"])
                if not seen:
                    requests.get(step["url"])
        case "sync":
            client.sync()
        case "publish":
            return ",".join(client.message_headers().values())
        case "listen":
            lines = services.post(step["url"], data=step["value"].encode(), stream=True).iter_lines(1)
            return " ".join([run(client, services, each) for _ in lines for each in step["steps"]])
        case "upload":
            results = (f"{run(client, services, each)}\n".encode() for each in step["steps"])
            return services.post(step["url"], data=results).text
        case other:
            raise ValueError(other)
    return "ok"


@cache
def asynchronous(*addrs: str) -> tuple[AsyncClient, httpx.AsyncClient]:
    client = fake().async_client if addrs == ("fake",) else AsyncClient(**options(addrs))
    return client, httpx.AsyncClient(
        transport=waypoint.httpx.AsyncTransport(client), follow_redirects=True, timeout=None
    )


async def run_async(client: AsyncClient, services: httpx.AsyncClient, step: Step) -> str:
    key, ttl = step["key"], step["ttlMs"] / 1000 or None

    async def load() -> bytes:
        return (await asyncio.to_thread(requests.get, step["url"])).content

    async def load_row(source: Source) -> tuple[str, int]:
        return await asyncio.to_thread(row, step, source)

    async def load_page(source: Source, keys: list[str]) -> dict[str, tuple[str, int]]:
        return await asyncio.to_thread(page, step, source, keys)

    async def load_rows(source: Source, keys: list[str]) -> dict[str, tuple[str, int]]:
        return await asyncio.to_thread(rows, step, source, keys)

    match step["op"]:
        case "get":
            return show(await client.get(key))
        case "mget":
            return show(*await client.mget(step["keys"]))
        case "set":
            await client.set(key, step["value"], ttl, write_id=write_id(step))
        case "del":
            await client.delete(key, revision=step.get("revision"), write_id=write_id(step))
        case "atomic":
            await client.atomic(
                [*(Change(k, step["value"], ttl) for k in step["keys"]), Change(key, None)], write_id=write_id(step)
            )
        case "row":
            return show(
                await client.get_or_load_row(
                    key,
                    load_row,
                    ttl,
                    group=step["group"],
                    standby_lag=partial(awaited_lag, step),
                    absent_ttl=absent_ttl(step),
                )
            )
        case "page":
            return show(
                *await client.get_or_load_rows(
                    step["keys"],
                    load_page,
                    ttl,
                    group=group_of,
                    standby_lag=partial(awaited_lag, step),
                    absent_ttl=absent_ttl(step),
                )
            )
        case "fallbacks":
            return str(client.fallbacks)
        case "invalidate":
            await client.invalidate(step["group"])
        case "warm":
            return "/".join(map(str, await client.warm(step["keys"], load_rows, ttl, group=step["group"])))
        case "load":
            return show(await client.get_or_load(key, load, ttl, wait=wait_of(step)))
        case "consume":
            with Session.from_headers(step["headers"]):
                return " ".join([await run_async(client, services, each) for each in step["steps"]])
        case "spread":
            await asyncio.gather(*(client.set(key, key + step["value"]) for key in step["keys"]))
        case "call":
            return (await services.post(step["url"], content=step["value"])).text
        case "wait":
            return (await load()).decode()
        case "decide":
            return show_result(await typed_call(client, step))
        case "watch":
            begun = False
            async for event in client.watch(step["keys"] or (), prefix=step["group"]):
                if event.kind != "progress" and show(await client.get(key)) == step["value"]:
                    return str(step["value"])
                if not begun:
                    begun = True
                    await load()
        case "sync":
            await client.sync()
        case "publish":
            return ",".join((await client.message_headers()).values())
        case "listen":
            async with services.stream("POST", step["url"], content=step["value"]) as response:
                lines = response.aiter_lines()
                return " ".join(
                    [await run_async(client, services, each) async for _ in lines for each in step["steps"]]
                )
        case "upload":
            results = (f"{await run_async(client, services, each)}\n".encode() for each in step["steps"])
            return (await services.post(step["url"], content=results)).text
        case other:
            raise ValueError(other)
    return "ok"


def acts(program: Step) -> list[list[Step]]:
    """A program's steps, cut at each flush."""
    cut: list[list[Step]] = [[]]
    for step in program["steps"] or ():
        cut.append([]) if step["op"] == "flush" else cut[-1].append(step)
    return cut


def play(program: Step) -> Iterator[str]:
    """Yields the pieces of a program's response."""
    clients, cut = blocking(*program["cache"]), acts(program)
    for act in cut:
        results = []
        try:
            for step in act:
                results.append(run(*clients, step))
        except WaypointError as error:
            yield " ".join([*results, failure(error)])
            return
        yield " ".join(results) + ("" if act is cut[-1] else "\n")


async def play_async(program: Step) -> AsyncIterator[str]:
    clients, cut = asynchronous(*program["cache"]), acts(program)
    for act in cut:
        results = []
        try:
            for step in act:
                results.append(await run_async(*clients, step))
        except WaypointError as error:
            yield " ".join([*results, failure(error)])
            return
        yield " ".join(results) + ("" if act is cut[-1] else "\n")


def serve_wsgi(listener: socket.socket) -> None:
    app = flask.Flask(__name__)

    @app.post("/lines")
    def lines() -> str:
        return " ".join(["".join(play(json.loads(line))) for line in flask.request.stream])

    @app.route("/<_>", methods=["GET", "POST"])
    def program(_: str) -> str | Iterator[str]:
        body = flask.request.get_json(force=True)
        return play(body) if len(acts(body)) > 1 else "".join(play(body))

    def carried(environ: Any, start_response: Any) -> Any:
        return (with_domain if environ["PATH_INFO"] == "/domain" else plain)(environ, start_response)

    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    plain = waypoint.wsgi.Middleware(app, ["/enter"])
    with_domain = waypoint.wsgi.Middleware(app, ["/domain"], cookie_domain="larkspur.test")
    werkzeug.serving.make_server("127.0.0.1", 0, carried, threaded=True, fd=listener.fileno()).serve_forever()


def serve_asgi(listener: socket.socket) -> None:
    app = fastapi.FastAPI()
    app.add_middleware(waypoint.asgi.Middleware, entry_points=["/enter", "/domain"])

    @app.post("/lines")
    async def lines(request: fastapi.Request) -> fastapi.Response:
        results, rest = [], b""
        async for piece in request.stream():
            *whole, rest = (rest + piece).split(b"\n")
            results += [result for line in whole async for result in play_async(json.loads(line))]
        return fastapi.Response(" ".join(results))

    @app.api_route("/{_}", methods=["GET", "POST"])
    async def program(request: fastapi.Request) -> fastapi.Response:
        if len(acts(body := await request.json())) > 1:
            return fastapi.responses.StreamingResponse(play_async(body))
        return fastapi.Response("".join([piece async for piece in play_async(body)]))

    async def carried(scope: Any, receive: Any, send: Any) -> None:
        await (with_domain if scope.get("path") == "/domain" else app)(scope, receive, send)

    with_domain = waypoint.asgi.Middleware(app, ["/domain"], cookie_domain="larkspur.test")
    uvicorn.Server(uvicorn.Config(carried, log_level="warning")).run([listener])


if __name__ == "__main__":
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}", flush=True)
    {"wsgi": serve_wsgi, "asgi": serve_asgi}[sys.argv[1]](listener)
