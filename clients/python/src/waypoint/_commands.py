"""The cache's calls, written once for Client and AsyncClient."""

import math
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

from . import _undecided
from ._bypass import Fallbacks
from ._doubt import WRITES, denies_write
from ._group import group_key
from ._io import Word
from ._lease import Renewer
from ._load import Command, Filler, Group, LagReport, Loader, Source
from ._merge import FEW_TOKENS, Merger, Patience
from ._message import MessageId
from ._region import Backend, Write
from ._server import Wait
from ._token import NEW
from ._unanswered import await_unanswered, pass_write
from ._warm import Keys, Progress, Warmed, Warmer, WarmLoader
from ._words import (
    MAX_KEYS,
    TTL,
    Value,
    check_atomic,
    command_words,
    key_word,
    px_option,
    revision_option,
    ttl_millis,
    value_word,
)
from .errors import WaypointError
from .session import Past, Session


@dataclass(frozen=True)
class Call:
    """A call that has ended. Keys often hold session IDs, so it names none, unless in the text of its error."""

    command: str
    start_ns: int
    """By time.time_ns."""
    token_wait: float
    """How many seconds replicas waited for the token's writes. It covers all attempts."""
    error: BaseException | None
    waited: float = 0.0
    """How many seconds longer the call took than a round trip: for the token, queues, silence and retries."""
    attempts: int = 1


@dataclass(frozen=True)
class Change:
    """One key's part of an atomic write. A value of None deletes the key."""

    key: str
    value: Value | None
    ttl: TTL = None


class Commands:
    def __init__(self, backend: Backend, trace: Callable[[Call], None] | None) -> None:
        self.backend = backend
        self.fallbacks = Fallbacks()
        self.blocking_twin: Commands | None = None
        """Stands in for an AsyncClient in code that cannot await."""
        self.run = partial(_run_traced, backend, trace)
        self._merger = Merger(backend, self.run)

    async def get(self, key: str) -> bytes | None:
        return (await self._call(["WP.GET", key_word(key)]))[0]

    async def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        if isinstance(keys, str) or len(keys) > MAX_KEYS:
            raise WaypointError("INVALID", f"mget takes a list of up to {MAX_KEYS} keys")
        return await self._call(["WP.MGET", *map(key_word, keys)]) if keys else []

    async def set(
        self, key: str, value: Value, ttl: TTL, revision: int | None = None, write_id: MessageId | None = None
    ) -> None:
        millis, options = ttl_millis(ttl), revision_option(revision)
        stored: list[Word] = ["WP.SET", key_word(key), value_word(value)]
        session, patience = Session.current(), self._merger.patience(quick=False)
        sent = await self._merger.before_call(session, patience)
        token = self._merger.join(sent)
        write = Write(millis / 1000 if millis else math.inf)
        words = [*stored, token, *px_option(millis), *options]
        await self._exchange(session, sent, *_identified(words, write, write_id), patience)

    async def delete(self, key: str, revision: int | None = None, write_id: MessageId | None = None) -> None:
        await self._call(["WP.DEL", key_word(key)], *_identified(revision_option(revision), Write(), write_id))

    async def atomic(self, changes: Sequence[Change], write_id: MessageId | None = None) -> None:
        session, shortest = Session.current(), math.inf
        ops: list[Word] = []
        for change in changes:
            if change.value is None:
                ops += ["DEL", key_word(change.key)]
            else:
                millis = ttl_millis(change.ttl)
                ops += ["SET", key_word(change.key), value_word(change.value), *px_option(millis)]
                shortest = min(shortest, millis or math.inf)
        check_atomic(len(changes), sum(len(op) for op in ops if isinstance(op, bytes)))
        if ops:
            patience = self._merger.patience(quick=False)
            sent = await self._merger.before_call(session, patience)
            words = ["WP.ATOMIC", self._merger.join(sent), *ops]
            write = Write(shortest / 1000)
            await self._exchange(session, sent, *_identified(words, write, write_id), patience)

    async def do(
        self, key: str, command: Sequence[Word], write_id: MessageId | None = None, quick: bool = False
    ) -> Any:
        own_id, write = _identified([], Write(), write_id)
        after = [*own_id, *command_words(command)]
        return _unless_failed(*await self._call(["WP.DO", key_word(key)], after, write, quick))

    async def read(self, key: str, command: Sequence[Word]) -> Any:
        return _unless_failed(*await self._call(["WP.READ", key_word(key)], command_words(command)))

    async def invalidate(self, group: str) -> None:
        if not group:
            raise WaypointError("INVALID", "the group's name is empty")
        await self.delete(group_key(group).decode())

    async def get_or_load(
        self,
        key: str,
        load: Callable[[], Awaitable[Value]],
        ttl: TTL,
        renewer: Renewer,
        prefix: bytes = b"",
        wait: float = math.inf,
    ) -> bytes:
        """The row is stored behind the prefix, and a value without that is a miss."""

        async def unrevised(_: Source, __: list[str]) -> dict[str, tuple[Value, None]]:
            return {key: (await load(), None)}

        return await Filler(self, renewer, ttl_millis(ttl), unrevised, "primary", wait=wait).get_one(key, prefix)

    async def get_or_load_rows(
        self,
        keys: Sequence[str],
        load: Loader,
        ttl: TTL,
        group: Group,
        renewer: Renewer,
        standby_lag: LagReport | None,
        wait: float,
        absent_ttl: TTL,
    ) -> list[bytes | None]:
        async def revised(source: Source, missing: list[str]) -> Mapping[str, tuple[Value, int | None]]:
            rows = await load(source, missing)
            if any(revision is None for _, revision in rows.values()):
                raise WaypointError("INVALID", "the row has no revision")
            return rows

        if isinstance(keys, str):
            raise WaypointError("INVALID", "get_or_load_rows takes a list of keys")
        filler = Filler(self, renewer, ttl_millis(ttl), revised, "any", standby_lag, wait, ttl_millis(absent_ttl))
        return await filler.get(keys, group)

    async def warm(self, keys: Keys, load: WarmLoader, ttl: TTL, group: Group, progress: Progress | None) -> Warmed:
        session = Session.current()
        await self._merger.before_call(session, self._merger.patience(quick=False))
        return await Warmer(self.backend, session, load, px_option(ttl_millis(ttl)), group).run(keys, progress)

    async def sync(self) -> None:
        await self._merger.sync(Session.current(), self._merger.patience(quick=False), "ALL")

    async def stamp(self, session: Session, quick: bool) -> str:
        return ((await self._call(["WP.STAMP"], quick=quick, session=session))[0] or b"").decode()

    async def pin(self, past: Past, header: str) -> None:
        """Makes a sync of a stream's header cover that past."""
        await self.run(["WP.PIN", self._merger.join_marked(past), header])

    async def call_quickly(
        self, before: Sequence[Word], after: Sequence[Word] = (), session: Session | None = None
    ) -> list[bytes | None]:
        """Soon gives up on a cache that is out of reach, if the call can do without it."""
        session = session or Session.current()
        return await self._call(before, after, quick=self._can_give_up(before[0], session), session=session)

    def needs_cache(self, session: Session) -> bool:
        return self._merger.needs_cache(session)

    def _can_give_up(self, name: Word, session: Session) -> bool:
        return name == "WP.FILL" or not self.needs_cache(session)

    async def call_all(self, commands: Sequence[Command]) -> list[list[bytes | None] | WaypointError]:
        """Pipelines calls like call_quickly's. An error takes its reply's place.

        Each reply has a token. If they cannot be merged, all count as failed, or an outage would leave the session with
        more than a header can hold.
        """
        try:
            if len(commands) < 2:
                return [await self.call_quickly(*command) for command in commands]
            session, page = Session.current(), Session()
            session._last_client = self
            quick = self._can_give_up(commands[0][0][0], session)
            sent = await self._merger.before_call(session, self._merger.patience(quick))
            token = self._merger.join(sent)
            replies = await self.backend.run_all([[*before, token, *after] for before, after in commands], quick)
            for i, reply in enumerate(replies):
                if isinstance(reply, WaypointError):
                    session._note_failure(reply)
                else:
                    own, *replies[i] = reply if isinstance(reply, list) else [reply]
                    page._advance((), own.decode())
            patience = self._merger.patience(quick)
            await self._merger.down_to(FEW_TOKENS, page, patience)
        except WaypointError as error:
            return [error] * len(commands)
        if page._count():
            session._advance(sent, page.export())
        await self._merger.after_call(session, patience)
        return replies

    async def begin(self) -> Session:
        """A new session that overload does not turn away, for work that is part of a task under way."""
        return Session.from_token((await self.backend.run(["WP.MERGE", NEW])).decode())

    async def compact(self, session: Session) -> None:
        """Shortens a token that is about to leave for another service. In an outage it stays long."""
        try:
            await self._merger.down_to(FEW_TOKENS, session, self._merger.patience_of_a_hop(session))
        except WaypointError as error:
            if not error.retryable:
                raise

    async def compact_after_call(self, session: Session, quick: bool) -> None:
        """The same for one that has come back."""
        await self._merger.after_call(session, self._merger.patience(quick))

    async def _call(
        self,
        before: Sequence[Word],
        after: Sequence[Word] = (),
        write: Write | None = None,
        quick: bool = False,
        session: Session | None = None,
    ) -> list[bytes | None]:
        """Runs "before... token after...", by default in the current session."""
        session, patience = session or Session.current(), self._merger.patience(quick)
        syncs = self._merger.has_marks(session)
        sent = await self._merger.before_call(session, patience)
        if quick and syncs:  # the trip to a far region says nothing against the cache
            patience = self._merger.patience(quick)
        return await self._exchange(session, sent, [*before, self._merger.join(sent), *after], write, patience)

    async def _exchange(
        self, session: Session, sent: Sequence[str], words: Sequence[Word], write: Write | None, patience: Patience
    ) -> list[bytes | None]:
        """Moves the session past the reply, and returns what follows its token."""
        session._last_client = self
        if words[0] in WRITES and (waited := await await_unanswered(sent, self.backend)):
            patience = patience._replace(deadline=patience.deadline + waited)
        try:
            if words[0] in WRITES and (session._doubts or not write):  # with no `write`, it has a message's ID
                reply = await _undecided.write(
                    session,
                    words,
                    lambda words: self.run(words, write, patience),
                    lambda words: self.run(words, Write(), patience),
                )
            else:
                reply = await self.run(words, write, patience)
            token, *values = reply if isinstance(reply, list) else [reply]
            session._advance(sent, token.decode())
        except BaseException as error:  # a cancellation too
            if isinstance(error, WaypointError):
                session._note_failure(error)
            unmade = isinstance(error, WaypointError) and (error._unsent or denies_write(error))
            if write and write.lands_by and not unmade:
                pass_write(session, sent, write.lands_by, self.backend.mark())
            raise
        await self._merger.after_call(session, patience)
        return values


def _unless_failed(reply: Any) -> Any:
    if isinstance(reply, WaypointError):
        raise reply
    return reply


def _identified(words: list[Word], write: Write, write_id: MessageId | None) -> tuple[list[Word], Write | None]:
    """A write with a message's ID is complete, and is sent again just as it is."""
    return ([*words, "ID", write_id.text], None) if write_id else (words, write)


async def _run_traced(
    backend: Backend,
    trace: Callable[[Call], None] | None,
    words: Sequence[Word],
    write: Write | None = None,
    patience: Patience | None = None,
) -> Any:
    deadline, quick = patience or (None, False)
    if trace is None:
        return await backend.run(words, write, quick, None, deadline)
    start_ns, start, wait, failure = time.time_ns(), time.monotonic(), Wait(), None
    try:
        return await backend.run(words, write, quick, wait, deadline)
    except BaseException as error:
        failure = error
        raise
    finally:
        waited = max(time.monotonic() - start - wait.trip, wait.seconds)
        trace(Call(str(words[0]), start_ns, wait.seconds, failure, waited, wait.attempts))
