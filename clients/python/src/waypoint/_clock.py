"""Cluster time, in seconds, and the write IDs that are made from it."""

import math
import re
import secrets
import time

MAX_DOUBT = 0.05
"""The longest round trip that tells the time well enough, and the largest jump of the wall clock that is ignored."""

_REFRESH, _TRUSTED = 10.0, 600.0
ID_LIFE = 60.0  # how long after its time servers take an ID
_MAX_LEAD = 0.1  # the most that an ID is dated ahead; servers allow 250 ms
_FIRST_LEASE = 2.0  # how long a copy may take to be made; it is above all that a busy node lets a call queue
_LEAST_LEASE = 0.25  # allows for the error of clocks
_COMMITS_WITHIN = 0.1  # how long a write that was logged at its deadline may take to commit, with no fault


def _wall_lead() -> float:
    return time.time() - time.monotonic()


def time_in(reply: list[bytes]) -> float:
    """The seconds of a reply to TIME."""
    return int(reply[0]) + int(reply[1]) / 1e6


class Clock:
    """Follows cluster time on the monotonic clock. The wall clock only tells it when to ask again."""

    def __init__(self) -> None:
        self._offset = -math.inf
        self._read_at = -math.inf
        self._wall_lead = _wall_lead()

    def now(self) -> float:
        return self._offset + time.monotonic()

    def known(self) -> float | None:
        """The time, unless it has never been read, or was read too long ago to be within 0.2 s."""
        return None if time.monotonic() - self._read_at > _TRUSTED or self.jumped() else self.now()

    def due(self) -> bool:
        return time.monotonic() - self._read_at > _REFRESH or self.jumped()

    def jumped(self) -> bool:
        """Whether the machine was suspended, which the monotonic clock leaves out."""
        return _wall_lead() - self._wall_lead > MAX_DOUBT

    def mark_read(self) -> None:
        self._read_at, self._wall_lead = time.monotonic(), _wall_lead()

    def follow(self, server: float, sent: float) -> None:
        """Takes in a server's time, which it read at some moment between `sent` and now.

        The clock moves only as far as that proves it wrong, so a reply that sat out a stall does no harm.
        """
        self._offset = min(max(self._offset, server - time.monotonic()), server - sent)


class WriteId:
    """Makes all the copies of a write one write. The write's TTL counts from the ID's time."""

    def __init__(self, clock: Clock, ttl: float) -> None:
        self._clock, self._ttl = clock, ttl
        self.lapsed = False
        """Whether the TTL ran out during retries. Copies then say LATE, and leave a miss."""
        self._lease = _FIRST_LEASE
        self._lead: float | None = 0  # how far ahead to date a new ID, if the next copy needs one

    def _renew(self, lead: float) -> None:
        self._lead = None
        self._time = self._clock.now() + lead
        self._random = secrets.randbits(64)
        self._lasts = _LEAST_LEASE  # how long after its time the latest copy may be made
        self._made = (time.monotonic(), time.time())

    def for_next_copy(self, left: float) -> str:
        """Its text, with the deadline of a copy whose caller has so long left.

        A new ID is made only now, since a pause before the retry would come out of its TTL.
        """
        if self._lead is not None:
            self._renew(self._lead)
        lasts = self._clock.now() - self._time + max(min(left, self._lease), _LEAST_LEASE)
        self._lasts = min(max(self._lasts, lasts), ID_LIFE)
        return f"{int(self._time * 1e6)}-{self._random:016x}-{int(self._lasts * 1000)}"

    @property
    def lands_by(self) -> int:
        """The time in microseconds after which no copy can land."""
        return int((self._time + self._lasts + _COMMITS_WITHIN) * 1e6)

    def refused(self, message: str, sent: float, may_land: bool) -> bool:
        """Takes the BADID that answered a copy sent at `sent`, and returns whether the write can go on.

        The ID is replaced only if no copy of it may land, or the write would happen twice. Otherwise the write lapses
        once it has expired, unless that was in time which no local clock showed, as in a suspension: had that come
        before the ID was made, the lapse would drop a write that never lived.
        """
        told = re.search(r"server time (\d+)$", message)
        server = int(told[1]) / 1e6 if told else 0
        if told:
            self._clock.follow(server, sent)
        expired = self._time + self._ttl <= server
        if not expired and self._time + self._lasts < server < self._time + ID_LIFE:
            self._lease *= 2  # the ID is good, and its way may be that long
            return True
        if not may_land:
            # Without a lead, a TTL shorter than the way to the server would run out every time.
            self._lead = min(2 * (time.monotonic() - sent), _MAX_LEAD) if expired else 0
            return True
        age = max(time.monotonic() - self._made[0], time.time() - self._made[1])
        unseen = self._time + age + MAX_DOUBT < server
        if self._time + ID_LIFE < server or (unseen and expired and not self.lapsed):
            return False
        self.lapsed |= expired
        return True
