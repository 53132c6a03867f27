"""The ways of answering that are particular to WSGI and ASGI. The fake shows any write that a token leaves out."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import fastapi
import httpx
import pytest
import requests
import urllib3
from conftest import Serve, fails
from fastapi.responses import StreamingResponse
from starlette.background import BackgroundTask

import waypoint.requests
from waypoint import HEADER, Session, asgi, wsgi
from waypoint._checksum import seal
from waypoint.httpx import AsyncTransport
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("when", ["first", "after-start", "after-short-body", "then-crash", "redirect"])
def test_wsgi_write_comes_back(fake: Fake, serve: Serve, caller: Any, when: str, nested: bool) -> None:
    def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        def write(*times: str) -> None:
            if when in times and environ["PATH_INFO"] == "/":
                fake.client.set("k", "v")

        write("first", "then-crash", "redirect")
        if when == "then-crash":
            raise RuntimeError("after writing")
        moved = when == "redirect" and environ["PATH_INFO"] == "/"
        start_response("303 See Other" if moved else "200 OK", [("Content-Length", "2"), ("Location", "/moved")])
        write("after-start")
        yield b"ok"
        write("after-short-body")

    response = caller.get(serve(wsgi.Middleware(wsgi.Middleware(app) if nested else app)))
    assert response.status_code == (500 if when == "then-crash" else 200)
    assert fake.client.get("k") == b"v"


def hear_of_a_write(fake: Fake) -> None:
    """Moves the session as a read or a callee does."""
    with Session() as other:
        fake.client.set("heard", "v")
    Session.current().merge(other.export())


def test_browsers_event_stream_may_read(fake: Fake, serve: Serve) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [("Content-Type", "text/event-stream")])
        yield b"data: 480\n\n"
        hear_of_a_write(fake)
        yield b"data: 399\n\n"

    assert requests.get(serve(wsgi.Middleware(app, ["*"]))).text.endswith("399\n\n")


def test_crash_gives_a_browser_its_cookie(fake: Fake, serve: Serve) -> None:
    def app(_: WSGIEnvironment, __: StartResponse) -> Iterable[bytes]:
        fake.client.set("k", "v")
        raise RuntimeError("after writing")

    response = requests.get(serve(wsgi.Middleware(app, ["*"])))
    assert response.status_code == 500
    Session.current().merge(next(iter(response.cookies)).name.removeprefix("wp."))
    assert fake.client.get("k") == b"v"


def test_token_that_a_request_is_given_counts_too(fake: Fake, serve: Serve, caller: Any) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return [value or b"stale" for value in fake.client.mget(["own", "given"])]

    fake.client.set("own", "v")
    with Session() as stored:
        fake.client.set("given", "v")
    assert caller.get(serve(wsgi.Middleware(app)), headers={HEADER: stored.export()}).text == "vv"


def test_proxy_never_forwards_an_old_token(fake: Fake, serve: Serve, caller: Any) -> None:
    def upstream(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        fake.client.set("upstream", "v")
        return [fake.client.get("gateway") or b"stale"]

    url = serve(wsgi.Middleware(upstream, entry_points=["*"]))

    def gateway(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("gateway", "fresh")
        forwarder = requests if environ["PATH_INFO"] == "/plain" else caller
        response = forwarder.get(url, headers={HEADER: environ["HTTP_WAYPOINT_TOKEN"]})
        start_response(f"{response.status_code} Relayed", [])
        return [response.content]

    front = serve(wsgi.Middleware(gateway))
    refused = caller.get(f"{front}/plain")
    assert refused.status_code == 400 and "waypoint.requests" in refused.text
    assert caller.get(front).text == "fresh"
    assert fake.client.get("upstream") == b"v"


@pytest.mark.parametrize("cookies", [False, True])
def test_browsers_cookie_goes_beside_the_applications(fake: Fake, serve: Serve, cookies: bool) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("k", "v")
        start_response("200 OK", [("Set-Cookie", "a=1")])
        return []

    response = requests.get(serve(wsgi.Middleware(app, ["*"], cookies=cookies)))
    assert [cookie.name.split(".")[0] for cookie in response.cookies] == (["a", "wp"] if cookies else ["a"])


@pytest.mark.parametrize(
    ("method", "control", "shared"),
    [
        ("GET", "public", True),
        ("GET", "max-age=0, s-maxage=60", True),
        ("GET", "public, max-age=0", False),
        ("GET", "public, no-store", False),
        ("POST", "public, max-age=60", False),
    ],
)
def test_only_a_shared_response_lacks_the_cookie(
    fake: Fake, serve: Serve, method: str, control: str, shared: bool
) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("k", "v")
        start_response("200 OK", [("Cache-Control", control)])
        return []

    assert ("set-cookie" not in requests.request(method, serve(wsgi.Middleware(app, ["*"]))).headers) == shared


@pytest.mark.parametrize(
    ("control", "other", "shared"),
    [
        ("public, max-age=0", ("CDN-Cache-Control", "max-age=60"), True),
        ("public, no-cache", ("Surrogate-Control", "max-age=60"), True),
        ("public, max-age=0", ("Cache-Control", "stale-while-revalidate=60"), True),
        ("public, max-age=0", ("Cache-Control", "stale-while-revalidate=0"), False),
        ("public, max-age=0", ("CDN-Cache-Control", "no-store, max-age=60"), False),
    ],
)
def test_response_that_only_a_cdn_keeps_lacks_the_cookie(
    fake: Fake, serve: Serve, control: str, other: tuple[str, str], shared: bool
) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("k", "v")
        start_response("200 OK", [("Cache-Control", control), other])
        return []

    assert ("set-cookie" not in requests.get(serve(wsgi.Middleware(app, ["*"]))).headers) == shared


def test_crash_takes_a_broken_cookie_away(fake: Fake, serve: Serve) -> None:
    def app(_: WSGIEnvironment, __: StartResponse) -> Iterable[bytes]:
        return [fake.client.get("k") or b""]

    response = requests.get(serve(wsgi.Middleware(app, ["*"])), cookies={f"wp.{seal(bytes(20))}": "1"})
    assert response.status_code == 500 and "Max-Age=0" in response.headers["set-cookie"]


def test_relayed_token_is_joined(fake: Fake, serve: Serve, caller: Any) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set("own", "v")
        with Session() as other:
            fake.client.set("relayed", "v")
        start_response("204 No Content", [("Waypoint-Token", other.export())])
        return []

    caller.get(serve(wsgi.Middleware(app)))
    assert fake.client.mget(["own", "relayed"]) == [b"v", b"v"]


def test_many_hops_keep_the_token_short(fake: Fake, serve: Serve, caller: Any) -> None:
    def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        fake.client.set(environ["PATH_INFO"], "v")
        start_response("200 OK", [])
        return []

    url = serve(wsgi.Middleware(app))
    for hop in range(30):
        caller.get(f"{url}/{hop}")
    assert Session.current().export().count(".") <= 8
    assert fake.client.mget([f"/{hop}" for hop in range(30)]) == [b"v"] * 30


def test_retries_that_would_hide_a_token_are_refused(fake: Fake) -> None:
    with fails("UNSUPPORTED"):
        waypoint.requests.Adapter(fake.client, max_retries=urllib3.Retry(3, status_forcelist=[503]))


@pytest.fixture
def api(fake: Fake) -> fastapi.FastAPI:
    app = fastapi.FastAPI()

    @app.get("/async")
    async def in_the_loop() -> None:
        await fake.async_client.set("k", "v")

    @app.get("/thread")
    def in_a_thread() -> None:
        fake.client.set("k", "v")

    @app.get("/conflict")
    def conflict() -> None:
        fake.client.set("k", "v")
        raise fastapi.HTTPException(409)

    @app.get("/crash")
    def crash() -> None:
        fake.client.set("k", "v")
        raise RuntimeError("after writing")

    @app.get("/background")
    def background(tasks: fastapi.BackgroundTasks) -> None:
        fake.client.set("k", "v")
        tasks.add_task(fake.client.set, "afterwards", "v")

    def unit_of_work() -> Iterator[None]:
        yield
        fake.client.set("k", "v")

    @app.get("/dependency", dependencies=[fastapi.Depends(unit_of_work, scope="function")])
    def dependency() -> None:
        pass

    @app.get("/default-dependency", dependencies=[fastapi.Depends(unit_of_work)])
    def default_dependency() -> None:
        pass

    @app.get("/stream")
    def stream() -> StreamingResponse:
        async def chunks() -> AsyncIterator[str]:
            yield "begun "
            await fake.async_client.set("k", "v")
            yield "written"

        return StreamingResponse(chunks())

    app.add_middleware(asgi.Middleware)
    return app


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(
    "path", ["async", "thread", "conflict", "crash", "background", "dependency", "default-dependency", "stream"]
)
def test_asgi_write_comes_back(fake: Fake, api: fastapi.FastAPI, path: str, nested: bool) -> None:
    async def call() -> httpx.Response:
        base = httpx.ASGITransport(asgi.Middleware(api) if nested else api, raise_app_exceptions=path != "crash")
        async with httpx.AsyncClient(transport=AsyncTransport(fake.async_client, base)) as caller:
            return await caller.get(f"http://service/{path}")

    response = asyncio.run(call())
    assert response.status_code == {"conflict": 409, "crash": 500}.get(path, 200)
    assert path != "stream" or response.text == "begun written"
    assert fake.client.get("k") == b"v"


class Sent(list[asgi.Message]):
    def __init__(self) -> None:
        self.begun = asyncio.Event()

    @property
    def caller(self) -> Session:
        """The session of one who has read the whole response."""
        assert not self[-1].get("more_body")
        return Session.from_headers(self[0]["headers"])


def messages_of(app: fastapi.FastAPI, layers: int, sent: Sent) -> None:
    """Serves GET /, behind so many layers of middleware that run it in a task of its own."""
    for _ in range(layers):
        app.middleware("http")(lambda request, call_next: call_next(request))

    async def send(message: asgi.Message) -> None:
        sent.append(message)
        sent.begun.set()

    scope = {"type": "http", "method": "GET", "path": "/", "query_string": b"", "headers": [(HEADER.encode(), b"new")]}
    asyncio.run(asgi.Middleware(app)(scope, asyncio.Queue[asgi.Message]().get, send))


@pytest.mark.parametrize("layers", [0, 1, 2])
def test_asgi_stream_tells_of_what_it_learned_behind_other_middleware(fake: Fake, layers: int) -> None:
    app, sent = fastapi.FastAPI(), Sent()

    async def chunks() -> AsyncIterator[str]:
        yield "begun"
        await sent.begun.wait()
        hear_of_a_write(fake)

    app.get("/")(lambda: StreamingResponse(chunks()))
    messages_of(app, layers, sent)
    assert fake.client.using(sent.caller).get("heard") == b"v"


@pytest.mark.parametrize("layers", [0, 1, 2])
def test_response_waits_for_a_dependency(fake: Fake, layers: int) -> None:
    app, sent = fastapi.FastAPI(), Sent()

    async def unit_of_work() -> AsyncIterator[None]:
        yield
        await asyncio.sleep(0.05)
        await fake.async_client.set("k", "v")

    app.get("/", dependencies=[fastapi.Depends(unit_of_work)])(lambda: "ok")
    messages_of(app, layers, sent)
    Session.current().merge(dict(sent[0]["headers"])[HEADER.encode()].decode())
    assert fake.client.get("k") == b"v"


@pytest.mark.parametrize(("layers", "as_parameter"), [(0, False), (0, True), (2, True)])
def test_response_waits_for_no_background_task(fake: Fake, layers: int, as_parameter: bool) -> None:
    def unit_of_work() -> Iterator[None]:
        yield

    app, sent = fastapi.FastAPI(dependencies=[fastapi.Depends(unit_of_work)]), Sent()

    async def afterwards() -> None:
        await asyncio.wait_for(sent.begun.wait(), 30)
        await fake.async_client.set("k", "v")

    def by_parameter(tasks: fastapi.BackgroundTasks) -> None:
        tasks.add_task(afterwards)

    app.get("/")(by_parameter if as_parameter else lambda: fastapi.Response(background=BackgroundTask(afterwards)))
    messages_of(app, layers, sent)
    assert sent[0]["status"] == 200 and not sent[-1].get("more_body")


@pytest.mark.parametrize("scope", ["function", "request"])
def test_dependency_comes_back_beside_background_tasks_only_if_it_ends_first(fake: Fake, scope: Any) -> None:
    app, sent = fastapi.FastAPI(), Sent()

    def unit_of_work(tasks: fastapi.BackgroundTasks) -> Iterator[None]:
        tasks.add_task(lambda: None)
        yield
        fake.client.set("k", "v")

    app.get("/", dependencies=[fastapi.Depends(unit_of_work, scope=scope)])(lambda: "ok")
    messages_of(app, 0, sent)
    Session.current().merge(sent.caller.export())
    assert fake.client.get("k") == (b"v" if scope == "function" else None)
    fake.client.sync()
    assert fake.client.get("k") == b"v"


def test_websocket_runs_in_the_callers_session(fake: Fake) -> None:
    sent: list[asgi.Message] = []

    async def app(_: asgi.Message, __: asgi.Receive, send: asgi.Send) -> None:
        await fake.async_client.set("copy", await fake.async_client.get("k") or "stale")
        await send({"type": "websocket.accept"})

    async def send(message: asgi.Message) -> None:
        sent.append(message)

    fake.client.set("k", "v")
    for headers in ([], [(HEADER.encode(), Session.current().export().encode())]):
        scope = {"type": "websocket", "path": "/", "headers": headers}
        asyncio.run(asgi.Middleware(app)(scope, asyncio.Queue[asgi.Message]().get, send))
    assert sent[0]["type"] == "websocket.close"
    Session.current().merge(sent[1]["headers"][0][1].decode())
    assert fake.client.get("copy") == b"v"
