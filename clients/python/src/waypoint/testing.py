"""A fake cache for unit tests, which needs no cluster."""

import copy
import itertools
import math
import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple
from weakref import WeakSet

from ._bypass import bypassed_keys
from ._checksum import seal, unseal
from ._clock import ID_LIFE
from ._commands import Commands
from ._decisions import INCR_WITH_TTL
from ._fake_commands import Collection, Key, check_one_tag, wrong_type
from ._group import GROUP_PREFIX
from ._io import Word
from ._load import STANDBY_LAG
from ._region import Write
from ._server import Wait
from ._token import ALL, NEW, is_mark, is_region_mark
from .client import AsyncClient, Client
from .errors import WaypointError

Script = Callable[[Callable[..., Any], list[bytes]], Any]
"""Stands in for Lua. It is given a function that runs a command on its key, which that omits, and its arguments."""


class Fake:
    """A cache that is as stale as Waypoint is allowed to be.

    A session sees a write only if its token covers it, or after `settle`. So code that drops a token reads the old
    value every time, where a real cluster would show it now and then. Each fake is a cluster, and a session may use
    several.
    """

    def __init__(self) -> None:
        self._model = _Model()
        commands = Commands(self._model, trace=None)
        self.client = Client.__new__(Client)._open(commands)
        self.async_client = AsyncClient.__new__(AsyncClient)._open(commands)

    def settle(self) -> None:
        """Shows the writes so far to every session, as replication does in time."""
        self._model.settled = (1 << len(self._model.writes)) - 1

    def define(self, source: str, script: Script) -> None:
        """Has the fake, which cannot run Lua, call a function in place of the script with this source."""
        self._model.scripts[source.encode()] = script

    def advance(self, seconds: float) -> None:
        """Lets time pass for TTLs. Nothing expires otherwise."""
        self._model.elapsed += seconds


class _Message(NamedTuple):
    date: int
    at: float  # by the time that `advance` moves


class _Write(NamedTuple):
    key: Word
    value: Word | None
    expires: float
    revision: int  # -1 for none
    made_at: float  # zero for a fill
    dated: int  # its place among writes and stamps; zero for a fill
    at: float  # by the time that `advance` moves
    message: _Message | None = None
    step: int = 0
    loses_to: int = 0  # the writes that came before a message's, and were made after it
    no_row: Word | None = None  # the generation of a cached absence
    collection: Collection | None = None  # stands in place of the value of a hash or a set
    past: int = 0  # its session's, just after it
    decided: bool = False


_EVERY_WRITE = -1
_FAKE = b"\xad\xf6\xa4\x7b"  # begins a token's body, and reads "rfake" in base64; the fake's name follows
_MARK, _MARK_CHARS = "open-fakefake", 29

_models: "WeakSet[_Model]" = WeakSet()
_pinned: dict[str, str] = {}
"""The token that each stream's sender last pinned, by its mark. Each stream has its own, which every fake resolves."""


class _Model:
    """Answers a client's commands. A past is a set of writes, with a bit for each, and a token spells one out."""

    several_clusters = False

    def __init__(self) -> None:
        self._header = _FAKE + os.urandom(8)
        self.writes: list[_Write] = []
        self.settled = 0  # the past of every session
        self.elapsed = 0.0
        self._dates = itertools.count(1)
        self._messages: dict[str, _Message] = {}  # by their stamps
        self._slept = 0.0
        self._delivered: dict[tuple[Word, ...], bytes] = {}  # the replies to writes with a message's ID
        self._receipts: dict[tuple[Word, _Message, int], tuple[Any, int]] = {}  # what `_decide` gave for such IDs
        self.scripts: dict[Word, Script] = {INCR_WITH_TTL.encode(): _incr_with_ttl}
        self._lock = threading.Lock()
        _models.add(self)

    def mark(self) -> str:
        return _MARK + os.urandom(8).hex()

    def sample(self) -> None:
        pass

    def known_time(self) -> None:
        pass

    def mark_is_due(self) -> bool:
        return False

    async def read_mark(self) -> None:
        pass

    async def close(self) -> None:
        pass

    def deadline(self, quick: bool) -> float:
        return math.inf

    async def run(
        self,
        words: Sequence[Word],
        write: Write | None = None,
        quick: bool = False,
        wait: Wait | None = None,
        deadline: float | None = None,
    ) -> Any:
        match words:
            case ["WP.PIN", str(token), str(header)]:
                if bypassed_keys(token.split(".")) & ~bypassed_keys(header.split(".")):
                    raise WaypointError("ERR", "the session has since used a row that the cache did not take")
                own = header.rpartition(".")[2]
                _pinned[own] = token
                return own.encode()
            case ["WP.SYNC", str(token), *everywhere]:
                words = ["WP.MERGE", _without_marks(f"{token}.{ALL}" if everywhere else token)]
        with self._lock:
            first = len(self.writes)
            match words:
                case ["WP.SET" | "WP.DEL" | "WP.ATOMIC", *_, "ID", str(write_id)]:
                    reply: Any = self._answer_once(words[:-2], write_id)
                case ["WP.DO", key, sent, *command]:
                    reply = self._decide_once(key, self._past(sent), command)
                case ["WP.READ", key, sent, *command]:
                    past = self._after_reading([key], sent)
                    reply = [self._token(past), self._state(self._newest(key, past)).call(*command, may_write=False)]
                case ["WP.GET" | "WP.LOAD", key, sent, *_] if self._collection(self._newest(key, self._past(sent))):
                    raise wrong_type()
                case _:
                    reply = self._answer(words)
            for place in range(first, len(self.writes)):
                after = self._past((reply[0] if isinstance(reply, list) else reply).decode())
                self.writes[place] = self.writes[place]._replace(past=after)
        # Keys and values are bytes, so the token is the first text. Other fakes' parts of it come back.
        for token in [word for word in words[1:] if isinstance(word, str)][:1]:
            others = "".join(f".{part}" for part, body in _bodies(token) if not body.startswith(self._header)).encode()
            reply = [reply[0] + others, *reply[1:]] if isinstance(reply, list) else reply + others
        return reply

    async def run_all(self, commands: Sequence[Sequence[Word]], quick: bool = False) -> list[Any]:
        replies: list[Any] = []
        for words in commands:
            try:
                replies.append(await self.run(words))
            except WaypointError as refusal:
                replies.append(refusal)
        return replies

    def watch(self, topics: Sequence[Word], cursor: str | None) -> Callable[[], list[Any]]:
        """Tells of each change at once, with a token that covers it. Other sessions see it only after `settle`."""
        begins = self._past(cursor) if cursor else None
        told: dict[Word, list[Any]] | None = None

        def poll() -> list[Any]:
            nonlocal told
            with self._lock:
                every, events = (1 << len(self.writes)) - 1, []
                if told is None:
                    first = every if begins is None else begins
                    told, events = self._changes(topics, first), [[b"progress", self._token(first)]]
                latest = self._changes(topics, every)
                if news := [change for key, change in latest.items() if told.get(key) != change]:
                    events += [*news, [b"progress", self._token(every)]]
                told = latest
                return events

        return poll

    def _changes(self, topics: Sequence[Word], past: int) -> dict[Word, list[Any]]:
        """The last change of each watched key in a past."""
        form, *names = topics
        changes: dict[Word, list[Any]] = {}
        for place, w in enumerate(self.writes):
            assert isinstance(w.key, bytes) and isinstance(names[0], bytes)
            wanted = w.key.startswith(names[0]) if form == "PREFIX" else w.key in names
            if wanted and past >> place & 1 and not w.loses_to & past:
                gone = w.value is None and w.collection is None
                kind = b"del" if gone else b"set" if w.expires > self.elapsed else b"expired"
                changes[w.key] = [b"change", w.key, kind, self._token(w.past | 1 << place)]
        return changes

    async def now(self) -> float:
        return time.time() + self._slept

    async def sleep(self, seconds: float) -> None:
        self._slept += seconds
        time.sleep(0)  # noqa: ASYNC251 - the caller may be waiting for another thread

    def _answer_once(self, words: Sequence[Word], write_id: str) -> bytes:
        """A redelivered message's write only adds the first one to its session."""
        token_at = {"WP.SET": 3, "WP.DEL": 2}.get(str(words[0]), 1)
        write = (write_id, *words[:token_at], *words[token_at + 1 :])
        message, step, known = *self._message(write_id), self._past(words[token_at])
        later = {key: self._later_than(message, step, key) for key in _written_keys(words)}
        for place, other in enumerate(self.writes):
            told = known | self.settled if other.decided else known  # a node minds the decisions that it has
            if (later.get(other.key, 0) & told) >> place & 1 and other.message != message:
                raise WaypointError("STALE", "a key has a write from after the message was sent")
        if write not in self._delivered:
            first, age = len(self.writes), self.elapsed - message.at
            if words[0] == "WP.SET" and _option(words[4:], "PX", math.inf) / 1000 <= age:
                raise WaypointError("BADID", "the ID is so old that the write has already expired")
            self._delivered[write] = self._answer(words)
            self.writes[first:] = [
                made._replace(
                    expires=made.expires - age, dated=message.date, message=message, step=step, loses_to=later[made.key]
                )
                for made in self.writes[first:]
            ]
        return self._token(known | self._past(self._delivered[write].decode()))

    def _decide_once(self, key: Word, past: int, command: Sequence[Word]) -> list[Any]:
        read, first = self._newest(key, _EVERY_WRITE), len(self.writes)
        if command[0] == "ID":
            write_id = (key, *self._message(str(command[1])))
            reply, place = self._receipts[write_id] = self._receipts.get(write_id) or self._decide(key, command[2:])
            self.writes[first:] = [made._replace(message=write_id[1], step=write_id[2]) for made in self.writes[first:]]
        else:
            reply, place = self._decide(key, command)
        if place >= first:
            past, place = past | (2 << place) - (1 << first), read
        return [self._token(past | self.settled | (self.writes[place].past if place >= 0 else 0)), reply]

    def _decide(self, key: Word, command: Sequence[Any]) -> tuple[Any, int]:
        """The reply, and the place of the key's last write. The fake is the key's home, so it sees every write."""
        if command[0].upper() == b"HOLDALL":
            return self._hold_all([*dict.fromkeys([key, *command[3:]])], command[1], int(command[2]))
        state = self._state(place := self._newest(key, _EVERY_WRITE))
        if command[0].upper() != b"EVAL":
            reply = state.call(*command)
        elif script := self.scripts.get(command[1]):
            try:
                reply = script(state.call, list(command[2:]))
            except WaypointError as error:  # its earlier writes stand
                reply = error
        else:
            raise WaypointError("ERR", "the fake runs no Lua; give it a function for this script with define")
        if state == self._state(place):
            return reply, place
        self._store(key, state.value if isinstance(state.value, bytes) else None, [])
        collection = None if isinstance(state.value, bytes) else state.value
        self.writes[-1] = self.writes[-1]._replace(
            collection=collection, expires=self.elapsed + state.millis / 1000, decided=True
        )
        return reply, len(self.writes) - 1

    def _hold_all(self, keys: Sequence[Any], value: Word, millis: int) -> tuple[Any, int]:
        check_one_tag(keys)
        for key in keys:
            if self._state(place := self._newest(key, _EVERY_WRITE)).value is not None:
                return 0, place
        for key in keys:
            self._decide(key, [b"SET", value, *([b"PX", millis] if millis else [])])
        return 1, len(self.writes) - 1

    def _state(self, place: int) -> Key:
        """A copy of what a write has left."""
        value: Any = copy.copy(self._collection(place)) or self._value(place)
        return Key() if value is None else Key(value, 1000 * (self.writes[place].expires - self.elapsed))

    def _collection(self, place: int) -> Collection | None:
        return self.writes[place].collection if place >= 0 and self.writes[place].expires > self.elapsed else None

    def _message(self, write_id: str) -> tuple[_Message, int]:
        """It, and the step."""
        stamps, _, step = write_id.partition("+")
        message = next(filter(None, map(self._messages.get, stamps.split("."))), None)
        if not message:
            raise WaypointError("BADID", "the message has no stamp from this fake")
        if self.elapsed - message.at > ID_LIFE:
            raise WaypointError("BADID", "the message is over a minute old")
        return message, int(step)

    def _stamp(self) -> bytes:
        """Every fake takes it, since a session may use them all."""
        stamp = f"m{os.urandom(8).hex()}"
        for model in list(_models):
            model._messages[stamp] = _Message(next(model._dates), model.elapsed)
        return stamp.encode()

    def _later_than(self, message: _Message, step: int, key: Word) -> int:
        """The writes of a key that a message's loses to."""
        later = 0
        for place, write in enumerate(self.writes):
            if write.key == key and (write.step > step if write.message == message else write.dated > message.date):
                later |= 1 << place
        return later

    def _answer(self, words: Sequence[Word]) -> Any:
        match words:
            case ["WP.ROWS", *keys, token]:
                past = self._after_reading(keys, token)
                places = [self._newest(key, past) for key in keys]
                if any(isinstance(key, bytes) and key.startswith(GROUP_PREFIX.encode()) for key in keys):
                    places = [-1 if place < 0 or self.writes[place].made_at else place for place in places]
                return [self._token(past), *map(self._row, places)]
            case ["WP.GET" | "WP.MGET", *keys, token]:
                past = self._after_reading(keys, token)
                return [self._token(past), *(self._value(self._newest(key, past)) for key in keys)]
            case ["WP.LOAD", key, token, *options]:
                past = self._after_reading([key], token)
                seen = self._newest(key, past)
                no_row: Any = self._no_row(seen)
                if no_row is not None and options[-1:] == ["ABSENT"] and _is_hit(no_row, self.writes[seen], options):
                    return [self._token(past), no_row, b"ABSENT"]
                cached: Any = self._row(seen)
                if cached is not None and _is_hit(cached, self.writes[seen], options):
                    written = self.writes[seen].made_at and "GROUP" in options
                    return [self._token(past), cached, b"WRITTEN" if written else None]
                hint = no_row is not None or cached != self._value(seen)
                needs_primary = hint or -1 in self._revisions(key, past, self.elapsed)
                return [self._token(past), None, b"!" * needs_primary + self._ticket(key, seen)]
            case ["WP.SET", key, value, token, *options]:
                return self._token(self._past(token) | self._store(key, value, options))
            case ["WP.DEL", key, token, *options]:
                return self._token(self._past(token) | self._store(key, None, options))
            case ["WP.ATOMIC", token, *ops]:
                past = self._past(token)
                for _, key, *rest in _changes(ops):
                    past |= self._store(key, rest[0] if rest else None, rest[1:])
                return self._token(past)
            case ["WP.FILL", key, value, token, ticket, *options]:
                ticket = ticket.removeprefix(b"!") if isinstance(ticket, bytes) else ticket
                return self._token(self._past(token) | self._fill(key, value, ticket, options))
            case ["WP.MERGE", token]:
                return self._token(self._past(token))
            case ["WP.STAMP", token]:
                return [self._token(self._past(token)), self._stamp()]
            case ["EXPIRE", key, int(seconds)]:
                if self._value(place := self._newest(key, _EVERY_WRITE)) is None:
                    return 0
                self.writes[place] = self.writes[place]._replace(expires=self.elapsed + seconds)
                return 1
            case ["MGET", *keys]:
                return [self._value(self._newest(key, _EVERY_WRITE)) for key in keys]
        raise WaypointError("ERR", f"the fake has no {words[0]!r}")

    def _after_reading(self, keys: Sequence[Word], token: Word) -> int:
        """As in a cluster, a first read, or one that shows something new, brings its session up to date."""
        past = self._past(token)
        shown = (self._newest(key, past) for key in keys)
        return past if past and all(place < 0 or past >> place & 1 for place in shown) else past | self.settled

    def _row(self, place: int) -> Word | None:
        """A write with a revision is only a hint, which a read-through call loads again."""
        hint = place >= 0 and self.writes[place].made_at and self.writes[place].revision >= 0
        return None if hint else self._value(place)

    def _no_row(self, place: int) -> Word | None:
        return self.writes[place].no_row if place >= 0 and self.writes[place].expires > self.elapsed else None

    def _revisions(self, key: Word, past: int, at: float) -> list[int]:
        """Those of a key's visible writes from the minute before a time, and since."""
        visible, since = past | self.settled, at - STANDBY_LAG
        return [w.revision for i, w in enumerate(self.writes) if w.key == key and visible >> i & 1 and w.at > since]

    def _ticket(self, key: Word, seen: int) -> bytes:
        """The write that a miss saw, or the last of the absences that have followed it, which its row is newer than."""
        for place, write in enumerate(self.writes):
            if place > seen and write.key == key:
                if write.value is not None or write.made_at:
                    break
                seen = place
        return b"%d" % seen

    def _fill(self, key: Word, value: Word, ticket: Word, options: Sequence[Word]) -> int:
        """Returns what the fill adds to its session's past. An absence cancels the fills that raced its miss."""
        if list(options) == ["ABSENT"]:
            lost = any(write.key == key and write.made_at for write in self.writes[int(ticket) + 1 :])
            return 0 if lost else self._store(key, None, [], fill=True)
        absent = "ABSENT" in options
        if self._has_lost(key, ticket, _option(options, "REV", -1)):
            clash = absent or self._no_row(self._newest(key, _EVERY_WRITE)) is not None
            return self._fill(key, b"", ticket, ["ABSENT"]) if clash else 0
        past = self._store(key, None if absent else value, options[absent:], fill=True)
        if absent:
            self.writes[-1] = self.writes[-1]._replace(no_row=value)
        return past

    def _has_lost(self, key: Word, ticket: Word, revision: int) -> bool:
        earlier, last = [write for write in self.writes if write.key == key], self._newest(key, _EVERY_WRITE)
        known = max((write.revision for write in earlier), default=-1)
        if 0 <= revision < known:
            raise WaypointError("STALE", f"load the row again from the primary; known revision {known}")
        return int(ticket) != last

    def _store(self, key: Word, value: Word | None, options: Sequence[Word], fill: bool = False) -> int:
        """Returns what the write adds to its session's past."""
        expires = self.elapsed + _option(options, "PX", math.inf) / 1000
        made_at, dated = (0, 0) if fill else (time.time() + self._slept, next(self._dates))
        self.writes.append(_Write(key, value, expires, _option(options, "REV", -1), made_at, dated, self.elapsed))
        return self.settled | 1 << (len(self.writes) - 1)

    def _newest(self, key: Word, past: int) -> int:
        """The place of the last visible write of a key that loses to no other, or -1."""
        visible = past | self.settled
        shown = (i for i, w in enumerate(self.writes) if w.key == key and visible >> i & 1 and not w.loses_to & visible)
        return max(shown, default=-1)

    def _token(self, past: int) -> bytes:
        return seal(self._header + past.to_bytes((past.bit_length() + 7) // 8)).encode()

    def _past(self, tokens: Word) -> int:
        past = 0
        for _, body in _bodies(tokens):
            if body.startswith(self._header):
                past |= int.from_bytes(body.removeprefix(self._header))
        return past

    def _value(self, place: int) -> Word | None:
        return self.writes[place].value if place >= 0 and self.writes[place].expires > self.elapsed else None


def _incr_with_ttl(call: Callable[..., Any], args: list[bytes]) -> Any:
    call("INCRBY", args[0])
    call("PEXPIRE", args[1], "NX")
    return call("GET")


def _without_marks(token: str) -> str:
    """Puts in the place of each mark the tokens that it stands for."""
    parts = token.split(".")
    for mark in filter(is_region_mark, parts):  # the list grows, since a pinned token may have marks too
        if not mark.startswith(_MARK):
            raise WaypointError("BADTOKEN", "the mark is not from a fake")
        parts += [part for part in _pinned.get(mark[:_MARK_CHARS], NEW).split(".") if part not in parts]
    if ALL in parts:
        parts += [model._token((1 << len(model.writes)) - 1).decode() for model in list(_models) if model.writes]
    return ".".join(part for part in parts if not is_mark(part))


def _is_hit(value: bytes, write: _Write, options: Sequence[Word]) -> bool:
    """Whether a WP.LOAD takes a value. One that was set is in no group."""
    return value.startswith(_option(options, "PREFIX", b"" if write.made_at else _option(options, "GROUP", b"")))


def _changes(ops: Sequence[Word]) -> Iterator[Sequence[Word]]:
    while ops:
        size = 2 if ops[0] == "DEL" else 5 if list(ops[3:4]) == ["PX"] else 3
        yield ops[:size]
        ops = ops[size:]


def _written_keys(words: Sequence[Word]) -> list[Word]:
    return [change[1] for change in _changes(words[2:])] if words[0] == "WP.ATOMIC" else [words[1]]


def _option(options: Sequence[Word], name: str, default: object) -> Any:
    return dict(zip(options[::2], options[1::2], strict=False)).get(name, default)


def _bodies(tokens: Word) -> Iterator[tuple[str, bytes]]:
    """Each of the joined tokens that has a past, with its body."""
    for token in str(tokens).split("."):
        if token != NEW and not token.startswith(("db-", "w-")):
            if not (body := unseal(token)) or not body.startswith(_FAKE):
                raise WaypointError("BADTOKEN", "the token is not from a fake")
            yield token, body
