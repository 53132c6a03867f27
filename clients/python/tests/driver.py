"""This client's drivers for the stories in clients/conformance, which describe their requests.

"wsgi" is Flask with Client and requests. "asgi" is FastAPI with AsyncClient and httpx.
"""

import asyncio
import logging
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
from waypoint import AsyncClient, Change, Client, MessageId, Row, Session, Source, WaypointError

Step = dict[str, Any]


def show(*values: bytes | None) -> str:
    return ",".join("nil" if value is None else value.decode() for value in values)


def failure(error: WaypointError) -> str:
    return "!TURNEDAWAY" if error.turned_away else f"!{error.code}"


def write_id(step: Step) -> MessageId | None:
    return MessageId(step["headers"], step["sentMs"] / 1000, step["step"]) if step["sentMs"] else None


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


def age(step: Step) -> float | None:
    return 0 if step["value"] == "primary" else None


def rows(step: Step) -> Iterator[Row]:
    value = requests.get(step["url"]).text
    yield from (Row(key, value, group=step["group"]) for key in step["keys"])


def options(addrs: tuple[str, ...]) -> dict[str, Any]:
    return {"addrs": addrs[1:], "several_clusters": True} if addrs[0] == "several" else {"addrs": addrs}


@cache
def blocking(*addrs: str) -> tuple[Client, requests.Session]:
    client = Client(**options(addrs))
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
            return show(client.get_or_load_row(key, lambda source: row(step, source), ttl, group=step["group"]))
        case "page":
            return show(*client.get_or_load_rows(step["keys"], partial(page, step), ttl, group=group_of))
        case "fallbacks":
            return str(client.fallbacks)
        case "invalidate":
            client.invalidate(step["group"])
        case "warm":
            return "/".join(map(str, client.warm(rows(step), ttl, age=age(step))))
        case "load":
            return show(client.get_or_load(key, lambda: requests.get(step["url"]).content, ttl))
        case "consume":
            with Session.from_headers(step["headers"]):
                return " ".join([run(client, services, each) for each in step["steps"]])
        case "spread":
            with ThreadPoolExecutor(16) as threads:
                list(threads.map(set_in_thread, step["keys"]))
        case "call":
            return services.post(step["url"], data=step["value"].encode()).text
        case other:
            raise ValueError(other)
    return "ok"


@cache
def asynchronous(*addrs: str) -> tuple[AsyncClient, httpx.AsyncClient]:
    client = AsyncClient(**options(addrs))
    return client, httpx.AsyncClient(transport=waypoint.httpx.AsyncTransport(client), follow_redirects=True)


async def run_async(client: AsyncClient, services: httpx.AsyncClient, step: Step) -> str:
    key, ttl = step["key"], step["ttlMs"] / 1000 or None

    async def load() -> bytes:
        return (await asyncio.to_thread(requests.get, step["url"])).content

    async def load_row(source: Source) -> tuple[str, int]:
        return await asyncio.to_thread(row, step, source)

    async def load_page(source: Source, keys: list[str]) -> dict[str, tuple[str, int]]:
        return await asyncio.to_thread(page, step, source, keys)

    async def pulled() -> AsyncIterator[Row]:
        for each in await asyncio.to_thread(list, rows(step)):
            yield each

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
            return show(await client.get_or_load_row(key, load_row, ttl, group=step["group"]))
        case "page":
            return show(*await client.get_or_load_rows(step["keys"], load_page, ttl, group=group_of))
        case "fallbacks":
            return str(client.fallbacks)
        case "invalidate":
            await client.invalidate(step["group"])
        case "warm":
            return "/".join(map(str, await client.warm(pulled(), ttl, age=age(step))))
        case "load":
            return show(await client.get_or_load(key, load, ttl))
        case "consume":
            with Session.from_headers(step["headers"]):
                return " ".join([await run_async(client, services, each) for each in step["steps"]])
        case "spread":
            await asyncio.gather(*(client.set(key, key + step["value"]) for key in step["keys"]))
        case "call":
            return (await services.post(step["url"], content=step["value"])).text
        case other:
            raise ValueError(other)
    return "ok"


def serve_wsgi(listener: socket.socket) -> None:
    app = flask.Flask(__name__)

    @app.route("/<_>", methods=["GET", "POST"])
    def program(_: str) -> str:
        body, results = flask.request.get_json(force=True), []
        try:
            for step in body["steps"]:
                results.append(run(*blocking(*body["cache"]), step))
        except WaypointError as error:
            results.append(failure(error))
        return " ".join(results)

    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    carried = waypoint.wsgi.Middleware(app, entry_points=["/enter"])
    werkzeug.serving.make_server("127.0.0.1", 0, carried, threaded=True, fd=listener.fileno()).serve_forever()


def serve_asgi(listener: socket.socket) -> None:
    app = fastapi.FastAPI()
    app.add_middleware(waypoint.asgi.Middleware, entry_points=["/enter"])

    @app.api_route("/{_}", methods=["GET", "POST"])
    async def program(request: fastapi.Request) -> fastapi.Response:
        body, results = await request.json(), []
        try:
            for step in body["steps"]:
                results.append(await run_async(*asynchronous(*body["cache"]), step))
        except WaypointError as error:
            results.append(failure(error))
        return fastapi.Response(" ".join(results))

    uvicorn.Server(uvicorn.Config(app, log_level="warning")).run([listener])


if __name__ == "__main__":
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}", flush=True)
    {"wsgi": serve_wsgi, "asgi": serve_asgi}[sys.argv[1]](listener)
