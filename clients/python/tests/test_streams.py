"""Whoever has read part of a stream sees what its sender did before sending that part."""

import asyncio
import io
import ssl
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
import pytest
import requests
from conftest import Cluster, Serve, fails
from scripted import node

import waypoint.requests
from waypoint import HEADER, AsyncClient, Change, Client, MessageId, Session, WaypointError, asgi, wsgi
from waypoint._resp import Word
from waypoint.httpx import AsyncTransport
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")

FARES = [b"480", b"455", b"399"]
PATIENCE = 60


def lines_of(caller: Any, url: str) -> Iterator[bytes]:
    if isinstance(caller, httpx.Client):
        with caller.stream("GET", url, timeout=PATIENCE) as response:
            yield from map(str.encode, response.iter_lines())
    else:
        yield from caller.get(url, stream=True).iter_lines(chunk_size=None)


class Repricing:
    """Writes each fare, and sends it. It goes on when told to, and writes once more before it ends."""

    def __init__(self, *caches: Client, key: str = "fare") -> None:
        self._caches, self._key, self._turns = caches, key, SimpleQueue[None]()

    def __call__(self, _: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [("Content-Type", "text/event-stream")])
        yield b"begun\n"
        for fare in [*FARES, b"last"]:
            self._turns.get(timeout=PATIENCE)
            for cache in self._caches:
                cache.set(self._key, fare)
            if fare in FARES:
                yield fare + b"\n"

    def follow(self, caller: Any, url: str) -> Iterator[bytes | None]:
        """Yields the fare that the caller must see, after each line and after the end."""
        for line in lines_of(caller, url):
            yield line if line in FARES else None
            self._turns.put(None)
        yield b"last"


def refuse(fake: Fake, name: str, monkeypatch: pytest.MonkeyPatch, code: str = "TRYAGAIN") -> None:
    async def run_or_refuse(words: Sequence[Word], *args: Any, **kwargs: Any) -> Any:
        if words[0] == name:
            raise WaypointError(code, "as the test says")
        return await run(words, *args, **kwargs)

    run = fake._model.run
    monkeypatch.setattr(fake._model, "run", run_or_refuse)


def test_caller_keeps_up_with_a_stream(fake: Fake, serve: Serve, caller: Any) -> None:
    app = Repricing(fake.client)
    for fare in app.follow(caller, serve(wsgi.Middleware(app))):
        assert fake.client.get("fare") == fare
    assert "open" not in Session.current().export()


def test_caller_keeps_up_with_a_stream_that_uses_two_fakes(fake: Fake, serve: Serve, caller: Any) -> None:
    app = Repricing(fake.client, other := Fake().client)
    for fare in app.follow(caller, serve(wsgi.Middleware(app))):
        assert (other.get("fare"), fake.client.get("fare")) == (fare, fare)


def test_caller_keeps_up_through_a_relay(fake: Fake, serve: Serve, caller: Any) -> None:
    def relay(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return (line + b"\n" for line in lines_of(caller, upstream))

    upstream = serve(wsgi.Middleware(app := Repricing(fake.client)))
    for fare in app.follow(caller, serve(wsgi.Middleware(relay))):
        assert fake.client.get("fare") == fare


def test_caller_in_another_region_keeps_up(cluster: Cluster, serve: Serve) -> None:
    """The oldest client pins. It is for asyncio, and has made no call as the stream begins."""
    oldest = AsyncClient(cluster.addrs, timeout=PATIENCE)
    with Client(cluster.addrs, timeout=PATIENCE) as east, Client([cluster.west], timeout=PATIENCE) as west:
        app = Repricing(east, key="streams:far")
        for fare in app.follow(waypoint.requests.session(west), serve(wsgi.Middleware(app))):
            assert west.get("streams:far") == fare
    asyncio.run(oldest.close())


def test_streams_and_messages_cover_two_clusters(cluster: Cluster, serve: Serve) -> None:
    keys, connect = Path(cluster.keys), partial(Client, timeout=PATIENCE, several_clusters=True)
    password, tls = (keys / "client-password").read_text().strip(), ssl.create_default_context(cafile=keys / "ca.pem")
    with (
        connect(cluster.addrs) as east,
        connect([cluster.secured], password=password, tls=tls) as other,
        connect([cluster.west]) as west,
    ):
        app = Repricing(east, other, key="streams:both")
        for fare in app.follow(waypoint.requests.session(west), serve(wsgi.Middleware(app))):
            assert (other.get("streams:both"), west.get("streams:both")) == (fare, fare)
        write_id = MessageId(west.message_headers(), step=0)
        for cache in (other, west):
            cache.set("streams:both", "by message", write_id=write_id)
            assert cache.get("streams:both") == b"by message"


def test_browser_keeps_up_with_an_event_stream(fake: Fake, serve: Serve) -> None:
    def site(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        if environ["PATH_INFO"] == "/events":
            return events(environ, start_response)
        start_response("200 OK", [])
        return [fake.client.get("fare") or b""]

    events, browser, url = Repricing(fake.client), requests.Session(), serve(wsgi.Middleware(site, ["*"]))
    for fare in events.follow(browser, f"{url}/events"):
        assert browser.get(url).content == (fare or b"")
    assert [cookie.expires for cookie in browser.cookies if cookie.name.startswith("wp-stream.")] == [None]


@pytest.mark.parametrize("late", [False, True])
def test_body_with_a_length_tells_of_writes_before_its_last_byte(
    fake: Fake, serve: Serve, caller: Any, late: bool
) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [("Content-Length", "100000")])
        yield bytes(late)
        fake.client.set("k", "v")
        yield bytes(100_000 - late)

    response = caller.get(serve(wsgi.Middleware(app)))
    assert len(response.content) == 100_000 and ("open-" in response.headers[HEADER]) == late
    assert fake.client.get("k") == b"v"


def test_body_in_memory_costs_its_caller_no_sync(serve: Serve, caller: Any) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return [Session.current().export().encode(), b" and more"]

    response = caller.post(serve(wsgi.Middleware(wsgi.Middleware(app))), json={"fare": 399})
    assert (response.text, response.headers[HEADER]) == ("new and more", "new")


def test_stream_sends_nothing_after_a_pin_has_failed(
    fake: Fake, serve: Serve, caller: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    refuse(fake, "WP.PIN", monkeypatch)
    fares = (app := Repricing(fake.client)).follow(caller, serve(wsgi.Middleware(app)))
    assert next(fares) is None
    with pytest.raises((requests.RequestException, httpx.HTTPError)):
        next(fares)


def test_stream_that_leaves_the_cache_alone_needs_no_server(serve: Serve) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [])
        yield from FARES

    with node({"WP.PIN": lambda _: WaypointError("TRYAGAIN", "starting")}) as down, Client([down.addr], timeout=0.1):
        assert requests.get(serve(wsgi.Middleware(app, ["*"]))).content == b"".join(FARES)


@pytest.mark.parametrize("as_file", [False, True])
def test_callee_keeps_up_with_a_streamed_request(fake: Fake, serve: Serve, caller: Any, as_file: bool) -> None:
    def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        while environ["wsgi.input"].read(3):
            seen.put(fake.client.get("fare"))
        start_response("200 OK", [])
        return [fake.client.get("fare") or b""]

    def body() -> Iterator[bytes]:
        for fare in FARES:
            fake.client.set("fare", fare)
            yield fare
            assert seen.get(timeout=PATIENCE) == fare
        fake.client.set("fare", "last")

    class File(io.RawIOBase):
        def read(self, _: int = -1) -> bytes:
            return next(pieces, b"")

    seen, pieces = SimpleQueue[bytes | None](), body()
    upload = {"content" if isinstance(caller, httpx.Client) else "data": File() if as_file else pieces}
    assert caller.post(serve(wsgi.Middleware(app)), timeout=PATIENCE, **upload).text == "last"


def test_asgi_callee_keeps_up_with_a_streamed_request(fake: Fake) -> None:
    async def app(_: asgi.Message, receive: asgi.Receive, send: asgi.Send) -> None:
        while fare := (await receive())["body"]:
            assert await fake.async_client.get("fare") == fare
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": await fake.async_client.get("fare")})

    async def body() -> AsyncIterator[bytes]:
        for fare in FARES:
            await own.set("fare", fare)
            yield fare
        await own.set("fare", "last")

    own = fake.async_client.using(Session.current())  # this transport has the callee pull the body
    caller = httpx.AsyncClient(transport=AsyncTransport(fake.async_client, httpx.ASGITransport(asgi.Middleware(app))))
    assert asyncio.run(caller.post("http://shop/", content=body())).text == "last"


@pytest.mark.parametrize("real", [False, True])
def test_websocket_tells_of_each_write_before_its_message(cluster: Cluster, real: bool) -> None:
    async def app(_: asgi.Message, __: asgi.Receive, send: asgi.Send) -> None:
        await send({"type": "websocket.accept"})
        for fare in FARES:
            await east.set("streams:socket", fare)
            await send({"type": "websocket.send", "bytes": fare})

    async def send(message: asgi.Message) -> None:
        sent.append(message)
        assert await west.using(Session.from_headers(sent[0]["headers"])).get("streams:socket") == message.get("bytes")

    east = AsyncClient(cluster.addrs, timeout=PATIENCE) if real else Fake().async_client
    west = AsyncClient([cluster.west], timeout=PATIENCE) if real else east
    sent: list[asgi.Message] = []
    scope = {"type": "websocket", "path": "/", "headers": [(HEADER.encode(), b"new")]}
    asyncio.run(asgi.Middleware(app)(scope, asyncio.Queue[asgi.Message]().get, send))
    assert len(sent) == 1 + len(FARES)


def test_sync_shows_a_write_that_no_token_tells_of(cluster: Cluster) -> None:
    with Client(cluster.addrs, timeout=PATIENCE) as east, Client([cluster.west], timeout=PATIENCE) as west:
        for fare in FARES:
            east.using(Session()).set("streams:webhook", fare)
            west.sync()
            assert west.get("streams:webhook") == fare


def test_no_call_passes_a_mark_that_cannot_be_resolved(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    fake.client.get_or_load("fare", lambda: "cached")
    refuse(fake, "WP.SYNC", monkeypatch)
    with fails("TRYAGAIN"):
        fake.client.sync()
    assert fake.client.get("fare") == b"cached"
    Session.current().merge("open")
    calls: list[Any] = [("get", "k"), ("mget", ["k"]), ("set", "k", ""), ("delete", "k"), ("atomic", [Change("k", "")])]
    for name, *args in calls:
        with fails("TRYAGAIN"):
            getattr(fake.client, name)(*args)
    with fails("TRYAGAIN"):
        fake.client.get_or_load("fare", lambda: "the primary's")


def test_mark_that_comes_during_a_sync_stays(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_beside_a_read(*args: Any) -> Any:
        monkeypatch.undo()
        reply = await fake._model.run(*args)
        fake.client.using(Session()).set("fare", "399")
        Session.current().merge("open")
        return reply

    Session.current().merge("open")
    monkeypatch.setattr(fake._model, "run", run_beside_a_read)
    assert [fake.client.get("fare") for _ in range(2)] == [None, b"399"]


def read_fare(fake: Fake) -> wsgi.Middleware:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("seen", fake.client.get("fare") or "")
        start_response("200 OK", [])
        return []

    return wsgi.Middleware(app, ["*"], cookie_domain="larkspur.test")


def cookies_from(app: wsgi.Middleware, brought: str) -> list[str]:
    browser = httpx.Client(transport=httpx.WSGITransport(app))
    with browser.stream("GET", "http://www.larkspur.test/", headers={"cookie": brought}) as response:
        return response.headers.get_list("set-cookie")


def test_response_removes_no_marks_cookie_that_another_may_have_set_again(fake: Fake) -> None:
    [cookie] = cookies_from(read_fare(fake), f"wp.{fake._model.mark()}-c=1; wp-stream.{fake._model.mark()}-c=1")
    assert "open" not in cookie and cookie.endswith("; Domain=larkspur.test")


def test_loss_takes_a_streams_cookie_away(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    refuse(fake, "WP.SYNC", monkeypatch, "LOST")
    removal = (name := f"wp-stream.{fake._model.mark()}-c") + "=; Path=/; Max-Age=0"
    assert sorted(cookies_from(read_fare(fake), f"{name}=1")) == [removal, f"{removal}; Domain=larkspur.test"]


@pytest.mark.parametrize("domain", ["", "example.com; Secure", "https://example.com", "example.com\n"])
@pytest.mark.parametrize("middleware", [wsgi.Middleware, asgi.Middleware])
def test_bad_cookie_domain_is_refused(middleware: Any, domain: str) -> None:
    with fails("INVALID"):
        middleware(None, cookie_domain=domain)
