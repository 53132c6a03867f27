"""One connection's protocol, with no I/O: it matches replies to commands, and tells when it has fallen silent.

After WP.UNORDERED a PING passes the commands that wait for a token. So a connection that leaves one unanswered is
dead, or its server is, whatever other connections to the same address may say.
"""

import math
import os
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._health import Health
from ._resp import Decoder, Status, Word, encode
from ._shape import Command, Shape, is_status
from .errors import WaypointError

_PING_AFTER = 0.005  # past the time that the reply usually takes
_MAX_USUAL = 0.07  # so that silence costs under 100 ms even if the call would have been quick this time
_PING_PASSED_AFTER = 0.04  # when the server has said "+LATER" of every command, so that the quiet is expected
_SILENT_AFTER = 0.01  # and three round trips
# A PING cannot pass what was written before it, so that gets time to arrive: at so many bytes a second, to a limit.
_SEND_RATE, _MAX_SEND_TIME = 64 << 20, 0.064
_BULK_SEND_RATE, _MAX_BULK_SEND_TIME = 8 << 20, 0.5
_PING = encode(["PING"])

_C = TypeVar("_C", bound="Connection")
_P = ParamSpec("_P")
_T = TypeVar("_T")


def step(method: Callable[Concatenate[_C, _P], _T]) -> Callable[Concatenate[_C, _P], _T]:
    """Marks a method that must end, or the connection is never used again.

    A signal's handler may raise at any point, as Celery's soft time limit does. The line of commands may then differ
    from what the socket has carried, and each reply would go to another's command.
    """

    @wraps(method)
    def run(connection: _C, /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        outer, connection._in_step = connection._in_step, True
        try:
            result = method(connection, *args, **kwargs)
        except BaseException:
            connection.close()
            raise
        connection._in_step = outer
        return result

    return run


class Attempt:
    """One copy of a command."""

    __slots__ = ("connection", "done", "fits", "reply", "sent", "token_wait", "wake")

    def __init__(self, connection: "Connection", fits: Shape = is_status) -> None:
        self.connection, self.fits, self.sent = connection, fits, time.monotonic()
        self.done = False
        self.reply: Any = None
        """A WaypointError if it was refused, or the connection broke."""
        self.token_wait = 0.0
        self.wake: Callable[[], None] | None = None
        """Called when it is done, or its connection falls silent."""


class Connection(ABC):
    """Its transport calls `opened`, `received` and `broke`, and `look` at each `next_look`."""

    def __init__(self, health: Health, greeting: Sequence[Sequence[Word]]) -> None:
        self.health, self._pid = health, os.getpid()
        self._bulk = False  # whether large values stretch its round trips, which then say nothing of the server
        self.silent = self.closed = self.open = False
        self._in_step = False
        self.waiting: set[Attempt] = set()
        """The attempts that are neither done nor abandoned."""
        self._decoder = Decoder()
        self._line = deque(Attempt(self) for _ in greeting)
        self._greetings = len(greeting)
        self._passed: dict[int, Attempt] = {}  # by the number that "+NOW" will give
        self._laters = 0
        self._next: Attempt | None = None  # whose reply "+NOW" has announced
        self._token_wait = 0.0  # of the next reply
        self._ping: Attempt | None = self._line[-1]  # the greeting serves as the first
        self._ping_is_timed = True
        self._rider: Attempt | None = None  # the PING that went ahead of a call; see _lags
        self._quiet_since = self._ping_at = time.monotonic()
        self._unread = self._unread_at_ping = 0  # bytes that the server is not known to have read
        # A server without users refuses an unknown one, and yet runs what follows. So commands wait for its answer.
        self._held: list[bytes] | None = [] if greeting[0][0] == "AUTH" else None
        self._write(b"".join(map(encode, greeting)))

    @abstractmethod
    def _write(self, data: bytes) -> None:
        """Never blocks, and holds the data until the connection is open."""

    @abstractmethod
    def _hang_up(self) -> None: ...

    @property
    def sound(self) -> bool:
        """Whether it may take more commands."""
        return not self.closed and not self._in_step and not self._inherited

    @property
    def _inherited(self) -> bool:
        """A forked worker must not use its parent's sockets: each would read the other's replies."""
        return self._pid != os.getpid()

    @property
    def spoke(self) -> bool:
        """Whether commands may have left."""
        return self.open and self._held is None

    @step
    def send(self, commands: Sequence[Command], bulk: bool) -> list[Attempt]:
        attempts = [Attempt(self, command.fits) for command in commands]
        data = b"".join(command.data for command in commands)
        overdue = attempts[0].sent + min(commands[0].usual, _MAX_USUAL) + _PING_AFTER
        if not self.waiting and self.open:
            self._ping_is_timed = False  # nobody may have read the socket meanwhile
            if not self._line:  # what the server owes to callers who have left counts as silence too
                self._quiet_since, self._ping_at = attempts[0].sent, overdue
                self._unread = self._unread_at_ping = 0
        self._bulk, self._ping_at = bulk, min(self._ping_at, overdue)
        if not bulk and self.health.lags.take_turn(attempts[0].sent) and not self._greetings and not self._rider:
            self._rider, data = Attempt(self), _PING + data
            self._line.append(self._rider)
        self._line += attempts
        self.waiting.update(attempts)
        self._unread += len(data)
        if self._held is None:
            self._write(data)
        else:
            self._held.append(data)
        return attempts

    @property
    def next_look(self) -> float:
        if self.silent or not self.waiting:
            return math.inf
        if not self._ping:
            return self._ping_at
        rate, most = (_BULK_SEND_RATE, _MAX_BULK_SEND_TIME) if self._bulk else (_SEND_RATE, _MAX_SEND_TIME)
        allowed = _SILENT_AFTER + 3 * self.health.trip
        return self._quiet_since + allowed + (min(self._unread / rate, most) if self.open else allowed)

    @step
    def look(self, polled: float) -> None:
        """Takes the time up to which the socket has been read, so that a stall of this process is no silence."""
        if polled < self.next_look:
            return
        if self._ping:
            self.silent = True
            self.health.lags.fell_silent(polled)
            self.health.failed(self._unavailable("it fell silent"))
            for attempt in self.waiting:
                if attempt.wake:
                    attempt.wake()
            return
        self._ping, self._unread_at_ping = Attempt(self), self._unread
        self._quiet_since, self._ping_is_timed = self._ping.sent, True
        self._line.append(self._ping)
        self._write(_PING)

    def opened(self) -> None:
        self.open, self._quiet_since = True, time.monotonic()
        for attempt in self._line:
            if attempt is self._ping:
                attempt.sent = self._quiet_since

    @step
    def received(self, data: bytes | memoryview) -> None:
        self.silent, self._quiet_since = False, time.monotonic()
        try:
            for reply in self._decoder.feed(data):
                if not self.closed:
                    self._take(reply)
        except ValueError as error:
            self.broke(error)
        except LookupError:
            self.broke("it sent a reply to no command")

    def broke(self, reason: object) -> None:
        failure = self._unavailable(reason)
        if self.waiting:
            self.health.failed(failure)
        self.close(failure)

    def close(self, failure: WaypointError | None = None) -> None:
        if not self.closed:
            self.closed = True
            self._hang_up()
        for attempt in list(self.waiting):  # each gets its own error, since raising one adds to it
            cause = failure or self._unavailable("the connection was closed")
            self._settle(attempt, WaypointError(cause.code, cause.detail))

    def _take(self, reply: Any) -> None:
        if isinstance(reply, Status) and self._take_notice(reply):
            return
        attempt, self._next = self._next or self._line.popleft(), None
        if not isinstance(reply, WaypointError) and not attempt.fits(reply):
            raise ValueError("it sent a reply of the wrong shape")
        attempt.token_wait, self._token_wait = self._token_wait, 0.0
        if self._greetings:
            self._greetings -= 1
            if isinstance(reply, WaypointError):
                self._turned_down(reply)
                return
            if self._held is not None:
                held, self._held = self._held, None
                self._write(b"".join(held))
        self.health.answered()
        is_ping, took = attempt is self._ping, self._quiet_since - attempt.sent
        if not self._bulk and not self._greetings and (took < self.health.trip or (is_ping and self._ping_is_timed)):
            self.health.measured(took)
        if attempt is self._rider:
            self._rider = None
            self.health.lags.note(took, self._quiet_since)
        if is_ping:
            self._ping, self._ping_at = None, self._quiet_since + (_PING_AFTER if self._line else _PING_PASSED_AFTER)
            self._unread -= self._unread_at_ping
        self._settle(attempt, reply)

    def _take_notice(self, status: bytes) -> bool:
        """Returns whether the status is about a reply, and not one itself."""
        word, _, number = status.partition(b" ")
        if word == b"LATER":
            self._passed[self._laters] = self._line.popleft()
            self._laters += 1
        elif word == b"NOW":
            self._next = self._passed.pop(int(number))
        elif word == b"WAITED":
            self._token_wait = int(number) / 1e6
        else:
            return False
        return True

    def _turned_down(self, refusal: WaypointError) -> None:
        """Another server may have room, while a wrong password is wrong everywhere."""
        if refusal.retryable or refusal.detail.startswith("max number of clients"):
            self.broke(refusal)
        else:
            self.close(refusal)

    def _settle(self, attempt: Attempt, reply: Any) -> None:
        if attempt in self.waiting:
            attempt.reply, attempt.done = reply, True
            if attempt.wake:
                attempt.wake()
            self.waiting.remove(attempt)

    def _unavailable(self, reason: object) -> WaypointError:
        return WaypointError("UNAVAILABLE", f"{self.health.addr}: {reason}")
