"""The decisions with a message's ID that got no answer. Only that ID can tell whether they were made."""

import hashlib
import re
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise
from typing import Any
from weakref import WeakValueDictionary

from ._doubt import Doubts, did_nothing
from ._effects import Ask, digest_of, has_removed_nothing, has_replaced, is_gone, is_hold, is_undone_by, may_remove
from ._io import Word
from .errors import WaypointError
from .session import Session

Run = Callable[[Sequence[Word]], Awaitable[Any]]

_READS = re.compile(
    rb"EXISTS|TYPE|P?TTL|P?EXPIRETIME|GET|GETRANGE|H?STRLEN|HM?GET|HGETALL|HKEYS|HVALS|[HL]LEN|HEXISTS|[HSZ]SCAN|SMEMBERS"
    rb"|SM?ISMEMBER|[SZ]CARD|ZM?SCORE|ZCOUNT|Z(REV)?(RANK|RANGE|RANGEBYSCORE)|LINDEX|LRANGE|EVAL(SHA)?_RO",
    re.IGNORECASE,
)

_by_stamp: WeakValueDictionary[str, Doubts] = WeakValueDictionary()


def follow(stamp: str) -> Doubts:
    """Those of a message, which are kept up for as long as the caller holds them."""
    return _by_stamp.setdefault(stamp, Doubts())


async def write(session: Session, words: Sequence[Word], run: Run, run_with_own_id: Run) -> Any:
    """Runs a write. It may undo an earlier decision of its key, whose first reply would then mislead.

    So it ends the doubts of this run. On its way to one of an earlier run, a retry repeats what came before that. Such
    a write ends the doubt only if it replaces the whole value, or the decision's effect turns out to be gone.
    """
    has_id = words[0] == "WP.DO" and words[3] == "ID"
    command = words[5 if has_id else 3 :] if words[0] == "WP.DO" else ()
    stamp, _, step = str(words[4] if has_id else "").partition("+")
    if (doubts := _by_stamp.get(stamp)) is not None:
        session._doubts = {other: kept for other, kept in session._doubts.items() if kept} | {stamp: doubts}
    elif not any(session._doubts.values()):
        return await run(words)
    if command and isinstance(command[0], bytes) and _READS.fullmatch(command[0]):
        return await run(words)
    keys = tuple(map(_name_of, _keys_of(words)))
    name = f"{keys[0]}-{step}" if doubts is not None else ""
    _end(session, keys, but=name, earlier_runs=not command)
    if not command:
        return await run(words)

    async def ask(*question: Word) -> Any:
        return (await run_with_own_id([*words[:3], *question]))[1]

    has_written = doubts is not None and keys[0] in doubts.written
    unwritten = [
        each for each in list(session._doubts.values()) if keys[0] not in each.written and not each.follows_a_retry
    ]
    for each in list(session._doubts.values()):
        await _watch(each, keys[0], name, command, ask)
    if doubts is None:
        reply = await run(words)
    else:
        reply = await _decide(doubts, name, words, run, ask if has_written or is_hold(command) else None)
    for each in unwritten if has_removed_nothing(command, reply[1]) else ():
        each.written.pop(keys[0], None)
    if not isinstance(reply[1], WaypointError) and has_replaced(command, reply[1]):
        _end(session, keys, but="", earlier_runs=True)
    return reply


async def _watch(doubts: Doubts, key: str, name: str, command: Sequence[Word], ask: Ask) -> None:
    """Comes before each decision. It finds out whether the last one removed a key that has doubts of an earlier run."""
    earlier = {other for other in list(doubts) if other.startswith(key)} - doubts.own
    if not earlier or (key not in doubts.written and (earlier == {name} or not may_remove(command))):
        return
    exists = await ask(b"EXISTS") == 1
    if not exists and (last := doubts.written.get(key)):
        doubts.removers.update(dict.fromkeys(earlier, last))
    doubts.written[key] = command if exists and may_remove(command) else ()
    if name in earlier and name in doubts.removers and is_undone_by(command, doubts.removers[name]):
        doubts.pop(name, None)


async def _decide(doubts: Doubts, name: str, words: Sequence[Word], run: Run, check: Ask | None) -> Any:
    """Gives `WP.DO key token ID stamp+step` the stamp of any earlier call that is in doubt.

    With `check`, that call counts only if the key still has what it stored.
    """
    stamp, _, step = str(words[4]).partition("+")
    earlier, _, digest = doubts.get(name, "").partition(":")
    doubts.setdefault(name, f"{stamp}:{digest_of(words[5:])}")
    doubts.own.add(name)
    try:
        reply = await run([*words[:4], f"{earlier or stamp}+{step}", *words[5:]])
    except WaypointError as error:
        if not earlier and (error._unsent or did_nothing(error)):  # a refusal says nothing of an earlier call
            doubts.pop(name, None)
        raise
    is_inherited = earlier not in ("", stamp) and not isinstance(reply[1], WaypointError)
    is_void = is_inherited and check and await is_gone(words[5:], digest, check)
    doubts.pop(name, None)
    return await _decide(doubts, name, words, run, None) if is_void else reply


def _end(session: Session, keys: tuple[str, ...], but: str, earlier_runs: bool) -> None:
    for doubts in list(session._doubts.values()):
        for name in list(doubts):
            if name.startswith(keys) and name != but and (earlier_runs or name in doubts.own):
                doubts.pop(name, None)


def _name_of(key: Word) -> str:
    return hashlib.sha256(repr(key).encode()).hexdigest()[:16]  # it travels in a header


def _keys_of(words: Sequence[Word]) -> list[Word]:
    if words[0] != "WP.ATOMIC":
        return [words[1]]
    return [key for operation, key in pairwise(words) if operation in ("SET", "DEL")]  # keys and values are bytes
