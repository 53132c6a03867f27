"""A write that got no answer may yet land, and must then lose to its session's later writes, in any service.

So the session's time moves to that write's version, as a reply would have moved it. The client joins a token that has
that time and no past. A session with no token of the cluster has no time to move: its write's version is just the ID.
"""

from collections.abc import Sequence

from ._locks import holding
from ._token import era_of, seal, unseal
from .session import Session

_ABOVE_TOKEN = 2  # how far servers put a write's version above its token's time, if its ID is older
_FORMATS = (0x01, 0x02, 0x75, 0x76)
_CLUSTER, _TIME = slice(1, 5), slice(5, 12)
_NO_PAST = bytes(2)


def pass_write(session: Session, sent: Sequence[str], id_micros: int, own: str | None) -> None:
    """`own` is a reply's token, which picks the write's cluster where a session may have several."""
    parts = {part: body for token in sent for part in token.split(".") if (body := _readable(part))}
    if own is not None:
        cluster = (_readable(own.partition(".")[0]) or b"")[_CLUSTER]
        parts = {part: body for part, body in parts.items() if body[_CLUSTER] == cluster}
    if not parts:
        return
    first = next(iter(parts.values()))
    now = max(id_micros, *(int.from_bytes(body[_TIME], "little") + _ABOVE_TOKEN for body in parts.values()))
    head, tail = b"\x01" + first[_CLUSTER], era_of(first) + _NO_PAST
    replaced = [part for part, body in parts.items() if body == head + body[_TIME] + tail]

    def token_at(micros: int) -> str:
        return seal(head + micros.to_bytes(7, "little") + tail)

    def replace_last() -> None:
        last = session._passed.get(head + tail, 0)
        session._advance([*replaced, token_at(last)], token_at(max(now, last)))
        session._passed[head + tail] = max(now, last)

    holding(session._lock, replace_last)


def _readable(part: str) -> bytes | None:
    body = unseal(part)
    return body if body and body[0] in _FORMATS else None
