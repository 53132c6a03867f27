"""The decisions with a message's ID that got no answer. Only that ID can tell whether they were made."""

import hashlib
import re
from collections.abc import Awaitable, Callable, Sequence
from typing import Any
from weakref import WeakValueDictionary

from ._doubt import did_nothing
from ._io import Word
from .errors import WaypointError
from .session import Session

_READS = re.compile(
    rb"EXISTS|TYPE|P?TTL|P?EXPIRETIME|GET|GETRANGE|H?STRLEN|HM?GET|HGETALL|HKEYS|HVALS|[HL]LEN|HEXISTS|[HSZ]SCAN|SMEMBERS"
    rb"|SM?ISMEMBER|[SZ]CARD|ZM?SCORE|ZCOUNT|Z(REV)?(RANK|RANGE|RANGEBYSCORE)|LINDEX|LRANGE|EVAL(SHA)?_RO",
    re.IGNORECASE,
)


class Doubts(dict[str, str]):
    """The ID of each, by a name for its key. A later write of that key ends the doubt, since it may undo the decision,
    whose first reply would then mislead."""

    def __init__(self) -> None:
        self.own: set[str] = set()
        """Those that arose in this run of a task, and not in an earlier one."""
        self.handed_over: dict[str, WaypointError] = {}
        """Those that have left with a retry, which cannot learn of a later write. That gets the error instead."""

    def check(self, name: str) -> None:
        if name in self.handed_over:
            raise self.handed_over[name]


_by_stamp: WeakValueDictionary[str, Doubts] = WeakValueDictionary()


def follow(stamp: str) -> Doubts:
    """Those of a message, which are kept up for as long as the caller holds them."""
    return _by_stamp.setdefault(stamp, Doubts())


def _name_of(key: Word) -> str:
    return hashlib.sha256(repr(key).encode()).hexdigest()[:16]  # it travels in a header


def supersede(session: Session, words: Sequence[Word]) -> None:
    """Comes before a write, other than a decision with a message's ID."""
    if words[0] == "WP.DO" and _only_reads(words[5] if words[3] == "ID" else words[3]):
        return
    for doubts in [doubts for doubts in session._doubts.values() if doubts]:
        for name in map(_name_of, words[1:] if words[0] == "WP.ATOMIC" else words[1:2]):
            doubts.check(name)
            # As in a redelivery, a decision with an ID of its own does not undo one of an earlier run.
            if words[0] != "WP.DO" or name in doubts.own:
                doubts.pop(name, None)


async def decide(session: Session, words: Sequence[Word], run: Callable[[Sequence[Word]], Awaitable[Any]]) -> Any:
    """Runs `WP.DO key token ID stamp+step ...`, with the ID of any earlier call of that step that is in doubt."""
    stamp, _, step = str(words[4]).partition("+")
    doubts, name = _by_stamp.get(stamp), _name_of(words[1])
    if doubts is None or _only_reads(words[5]):
        supersede(session, words)
        return await run(words)
    session._doubts = {other: kept for other, kept in session._doubts.items() if kept} | {stamp: doubts}
    doubts.check(name)
    earlier = doubts.get(name, "")
    again = earlier.partition("+")[2] == step
    doubts[name] = write_id = earlier if again else str(words[4])
    doubts.own.add(name)

    def settle(changed: bool) -> None:
        if earlier and not again and not changed:
            doubts[name] = earlier
        else:
            doubts.pop(name, None)

    try:
        reply = await run([*words[:4], write_id, *words[5:]])
    except WaypointError as error:
        if not again and (error._unsent or did_nothing(error)):  # a refusal says nothing of an earlier call
            settle(changed=False)
        raise
    settle(changed=not (_sets_if_absent(words[5:]) and reply[1:] == [None]))
    return reply


def _only_reads(command: Word) -> bool:
    return isinstance(command, bytes) and _READS.fullmatch(command) is not None


def _sets_if_absent(command: Sequence[Word]) -> bool:
    return command[0] == b"SET" and b"NX" in command[2:] and b"GET" not in command[2:]
