"""A write that got no answer may yet land, and must then lose to its session's later writes, in any service.

So the session's time moves to that write's version, as a reply would have moved it. The client joins a token that has
that time and no past.
"""

from collections.abc import Sequence

from ._locks import holding
from ._token import era_of, seal, unseal
from .session import Session

_ABOVE_TOKEN = 2  # how far servers put a write's version above its token's time, if its ID is older
_FORMATS = (0x01, 0x02, 0x75, 0x76)
_CLUSTER, _TIME = slice(1, 5), slice(5, 12)
_NO_PAST = bytes(2)
_NO_ERA = b"\x02"  # for a session that no server has answered; the first to see it gives it one


def cluster_in(token: str, mark: str | None) -> bytes:
    """That of a reply's token or of a client's mark, as a token has it. It is empty if there is neither."""
    return (_readable(token.partition(".")[0]) or b"")[_CLUSTER] or bytes.fromhex((mark or "")[5:13])[::-1]


def pass_write(session: Session, sent: Sequence[str], id_micros: int, cluster: bytes, several: bool) -> None:
    parts = {part: body for token in sent for part in token.split(".") if (body := _readable(part))}
    if several:
        parts = {part: body for part, body in parts.items() if body[_CLUSTER] == cluster}
    era = _NO_ERA
    if first := next(iter(parts.values()), None):
        cluster, era = first[_CLUSTER], era_of(first)
    if not cluster:
        return
    now = max([id_micros, *(int.from_bytes(body[_TIME], "little") + _ABOVE_TOKEN for body in parts.values())])
    head, tail = b"\x01" + cluster, era + _NO_PAST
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
