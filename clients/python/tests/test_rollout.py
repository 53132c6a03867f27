"""The steps of docs/use/rollout.md, on a real cluster."""

import asyncio
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
import pytest
import redis
from conftest import Cluster, fails
from test_streams import FARES, PATIENCE

from waypoint import Client, Session, asgi, wsgi
from waypoint._io import finish


def test_recipe_carries_a_token_through_a_stock_client(cluster: Cluster, session: Session) -> None:
    page, recipe = (Path(__file__).parents[3] / "docs/use/rollout.md").read_text(), dict[str, Any]()
    exec(re.findall(r"(?s)```python\n# causal.py\n(.*?)```", page)[0], recipe)

    def in_task(*args: Any) -> Any:
        while True:
            try:
                return recipe["in_task"](*args)
            except redis.RedisError as error:  # on a busy machine, the token's past may be late
                if not isinstance(error, redis.ResponseError) or re.search("BAD|LOST|unknown|wrong number", str(error)):
                    raise

    with Client(cluster.addrs, timeout=PATIENCE) as east, redis.Redis.from_url(f"redis://{cluster.west}") as stock:
        for fare in FARES:
            east.set("rollout:fare", fare)
            token, replies = in_task(stock, session.export(), ("GET", "rollout:fare"), ("SET", "rollout:hold", fare))
            session.merge(token)
            assert (replies[0], east.get("rollout:hold")) == (fare, fare)


@pytest.mark.parametrize("kind", ["wsgi", "asgi"])
@pytest.mark.parametrize("path", ["/shop/paid", "/fare"])
def test_call_with_no_token_sees_every_write(cluster: Cluster, session: Session, kind: str, path: str) -> None:
    def wsgi_app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return [west.get(key) or b""]

    async def asgi_app(_: asgi.Message, __: asgi.Receive, send: asgi.Send) -> None:
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": west.get(key) or b""})

    def get(path: str) -> httpx.Response:
        if kind == "wsgi":
            base = httpx.WSGITransport(wsgi.Middleware(wsgi_app, ["/shop/*"], **options))
            return httpx.Client(transport=base).get(f"http://shop{path}")
        in_loop = httpx.ASGITransport(asgi.Middleware(asgi_app, ["/shop/*"], **options))
        return asyncio.run(httpx.AsyncClient(transport=in_loop).get(f"http://shop{path}"))

    key, lenient = f"rollout:{kind}{path}", path == "/fare"
    options: dict[str, Any] = {"allow_tokenless": True} if lenient else {"webhooks": [path]}
    with Client(cluster.addrs, timeout=PATIENCE) as east, Client([cluster.west], timeout=PATIENCE) as west:
        for fare in FARES:
            east.set(key, fare)
            response = get(path)
            assert response.content == fare and "set-cookie" not in response.headers
        assert "set-cookie" in get("/shop/").headers
        assert get("/other").status_code == (200 if lenient else 400)


def test_client_gives_servers_its_name(cluster: Cluster) -> None:
    with Client(cluster.addrs, name="seats", timeout=PATIENCE) as cache:
        assert finish(cache._commands.run(["CLIENT", "GETNAME"])) == b"seats"
    with fails("INVALID"):
        Client(cluster.addrs, name="seat map")
