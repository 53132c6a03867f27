"""What is known of one server, which decides where the next calls go."""

import math
import random
import time

from ._lags import Lags
from .errors import WaypointError

_MAX_PAUSE = 1.0
_FIRST_REDIAL = 0.002
_REST = 1.0
_UNKNOWN_TRIP, _MAX_FIRST_TRIP = 0.01, 0.25
_TRIP_STEP = 0.005  # a round trip counts as at most twice the mean and this, so that one stall counts for little


def backoff(first: float, times: int) -> float:
    """A pause that doubles each time, up to a second. Jitter keeps clients from coming back together."""
    return min(first * 2.0 ** min(times, 16), _MAX_PAUSE) * random.uniform(0.5, 1)


class Health:
    """Threads share it without a lock, since a lost update does no harm."""

    def __init__(self, addr: str) -> None:
        self.addr = addr
        self.ip: str | None = None
        """Where its last connection led."""
        self.resolved: list[str] = []
        """The addresses that its name stood for at the last blocking dial, whether or not one answered."""
        self.trip = _UNKNOWN_TRIP
        """The running mean of a PING's round trip, which includes the server's queue and no wait for a token."""
        self.failure: WaypointError | None = None
        """Why the server is down. It is up once it has answered anything."""
        self.due = -math.inf
        """When it may next be dialled."""
        self.lags = Lags()
        self._timed = False
        self._redials = 0
        self._rest_until = -math.inf

    def resting(self, now: float) -> bool:
        return now < self._rest_until

    def is_sound(self, now: float) -> bool:
        return not self.failure and not self.resting(now)

    def rest(self) -> None:
        """Makes the server its region's last choice for a while."""
        self._rest_until = time.monotonic() + backoff(_REST, 0)

    def failed(self, failure: WaypointError) -> None:
        self.failure = failure
        self.rest()

    def dialled(self) -> None:
        if self.failure:
            self.due = time.monotonic() + backoff(_FIRST_REDIAL, self._redials)
            self._redials += 1
            self.rest()

    def answered(self) -> None:
        self.failure, self.due, self._redials = None, -math.inf, 0

    def measured(self, trip: float) -> None:
        if self._timed:
            self.trip += (min(trip, 2 * self.trip + _TRIP_STEP) - self.trip) / 4
        else:
            self.trip, self._timed = min(trip, _MAX_FIRST_TRIP), True
