"""Leaves a server whose machine is short of processors, which PINGs do not show.

While reads are slow, a share of them is lent to a rival, and both sides are timed.
See journal/decisions/clients/leaving-a-starved-machine.md.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

_SLOW = 0.05
_MARGIN = 0.005  # each time counts as this much longer, so that small ones are all alike
_FAILURE = 0.25
_SAMPLES = 32  # of the running mean, and the fewest on each side of a contest
_LENT_SHARE, _MAX_LENT = 1 / 4, 64
_MIN_CONTEST, _MAX_CONTEST = 1.0, 60.0
# The share of the holder's time that a rival must beat: any other, the usual server once reads are quick, and a
# second fallback.
_LEAVE_BELOW, _RETURN_BELOW, _SWAP_BELOW = 0.8, 1.05, 0.7
_WELL_BEHIND = 1.2
_FIRST_PAUSE, _MAX_PAUSE = 0.5, 8.0

S = TypeVar("S")


@dataclass
class Side(Generic[S]):
    """A server, and the reads that it was given. Times are summed as logarithms, which a few long waits hardly move."""

    server: S
    begun: int = 0
    ended: int = 0
    logs: float = 0.0


@dataclass
class _Match(Generic[S]):
    holder: Side[S]
    rival: Side[S]
    bar: float
    began: float
    returns: bool


class Contests(Generic[S]):
    """Which server gets a call's first attempt. Threads share it without a lock, since a lost update does no harm."""

    def __init__(self, sound: Callable[[float], list[S]]) -> None:
        """`sound` gives the region's servers that are fit for calls, the usual one first."""
        self._sound = sound
        self.chosen: S | None = None
        """None while that is the usual one."""
        self._match: _Match[S] | None = None
        self._mean_log = math.log(_MARGIN)
        self._known = math.inf  # how slow reads were at the last contest; twice that calls for another at once
        self._held, self._pause, self._next_at = 0, 0.0, -math.inf

    def side_for(self) -> Side[S] | None:
        """The side that takes a read, during a contest."""
        if not (match := self._match):
            return None
        lends = random.random() < _LENT_SHARE and match.rival.begun - match.rival.ended < _MAX_LENT
        side = match.rival if lends else match.holder
        side.begun += 1
        return side

    def note(self, side: Side[S] | None, took: float, failed: bool, now: float) -> None:
        """Takes a read that has ended."""
        log = math.log(took + _MARGIN + _FAILURE * failed)
        if not failed:
            self._mean_log += (log - self._mean_log) / _SAMPLES
        if side:
            side.ended, side.logs = side.ended + 1, side.logs + log
        typical = math.exp(self._mean_log) - _MARGIN
        if match := self._match:
            self._judge(match, typical, now)
            return
        slow = typical > _SLOW
        if slow and typical > 2 * self._known:
            self._pause, self._next_at = 0.0, now
        if now >= self._next_at and (slow or self.chosen):
            self._begin(slow, now)

    def _begin(self, slow: bool, now: float) -> None:
        sound = self._sound(now)
        if self.chosen not in sound[1:]:
            self.chosen = None
        holder = self.chosen or next(iter(sound), None)
        rivals = [server for server in (sound if slow else sound[:1]) if server is not holder]
        if not holder or not rivals:
            return
        rival = rivals[self._held % len(rivals)]
        self._held += 1
        returns = rival is sound[0]
        bar = _RETURN_BELOW if returns and not slow else _LEAVE_BELOW if returns or not self.chosen else _SWAP_BELOW
        self._match = _Match(Side(holder), Side(rival), bar, now, returns)

    def _judge(self, match: _Match[S], typical: float, now: float) -> None:
        holder, rival = match.holder, match.rival
        if now - match.began < _MAX_CONTEST:
            if not (reads := min(holder.ended, rival.ended, _SAMPLES)):
                return
            ratio = math.exp(rival.logs / rival.ended - holder.logs / holder.ended)
            # The further a rival is behind, the fewer reads show that.
            lost = ratio > match.bar * _WELL_BEHIND ** (_SAMPLES / reads)
            if not lost and (reads < _SAMPLES or now - match.began < _MIN_CONTEST):
                return
            if ratio < match.bar:
                self.chosen = None if match.returns else rival.server
        self._pause = min(max(2 * self._pause, _FIRST_PAUSE), _MAX_PAUSE)
        self._match, self._known, self._next_at = None, typical, now + self._pause * random.uniform(0.5, 1)
