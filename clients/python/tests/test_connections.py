"""The wire format, and the life of connections."""

import asyncio
import gc
import weakref

import pytest
from conftest import Cluster

from waypoint import AsyncClient, WaypointError
from waypoint._resp import Decoder, Status

pytestmark = pytest.mark.usefixtures("session")


def test_replies_are_the_same_however_the_stream_is_cut() -> None:
    stream = b"+OK\r\n*4\r\n$4\r\na\r\nb\r\n$-1\r\n*1\r\n:-7\r\n*0\r\n-OOM is full\r\n$0\r\n\r\n*-1\r\n"
    for size in range(1, len(stream) + 1):
        decoder = Decoder()
        status, array, refusal, *rest = (
            reply for at in range(0, len(stream), size) for reply in decoder.feed(stream[at : at + size])
        )
        assert (type(status), status, array, rest) == (Status, b"OK", [b"a\r\nb", None, [-7], []], [b"", None])
        assert isinstance(refusal, WaypointError) and (refusal.code, refusal.detail) == ("OOM", "is full")


@pytest.mark.parametrize("text", [b"HTTP/1.1 400 Bad Request\r\n", b"$many\r\n", b"+" * 100_000], ids=len)
def test_what_is_not_resp_is_refused(text: bytes) -> None:
    with pytest.raises(ValueError):
        list(Decoder().feed(text))


@pytest.mark.filterwarnings("error")  # such as that of a socket left open
def test_async_client_keeps_no_closed_loop(cluster: Cluster) -> None:
    cache = AsyncClient(cluster.addrs)
    loops: weakref.WeakSet[asyncio.AbstractEventLoop] = weakref.WeakSet()

    async def read() -> list[bytes | None]:
        loops.add(asyncio.get_running_loop())
        return await asyncio.gather(*(cache.get("never set") for _ in range(50)))

    for _ in range(20):
        assert asyncio.run(read()) == [None] * 50
    gc.collect()
    assert not loops
