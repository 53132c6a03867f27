"""Finds a server that stutters or crawls, by comparing its PINGs with another's.

The PINGs ride with calls, so they need no thread, and nobody waits for them.
See journal/decisions/speed/the-right-witness.md.
"""

import math
import random

_GAP = 0.01  # between two PINGs to one server
_SAMPLES = 8
_STALE = 2.0
_MIN_MARGIN, _MAX_MARGIN = 0.001, 0.01
_ACQUITTAL_HALF_LIFE = 4.0
_OUTLIER_SHARE = 1 / 16  # of its calls, at most, by which to see that it has recovered
_SAME_SILENCE = 0.4  # silences that are closer than this are one


class Lags:
    """How long a server has kept its last PINGs waiting. Threads share it without a lock."""

    def __init__(self) -> None:
        self._samples: list[float] = []
        self._least = math.inf
        self._acquitted = 0.0  # its mean, when a witness was last found no better
        self._acquitted_at = self._asked_at = self._noted_at = self._silent_at = self._outlier_until = -math.inf

    def take_turn(self, now: float) -> bool:
        """Whether the call that leaves now should carry a PING."""
        due = self._due(now)
        if due:
            self._asked_at = now
        return due

    def note(self, lag: float, now: float) -> None:
        recent = self._samples[1 - _SAMPLES :] if now - self._noted_at < _STALE else []
        self._samples, self._noted_at, self._least = [*recent, lag], now, min(self._least, lag)

    def fell_silent(self, now: float) -> None:
        """A server that does so again, soon after its rest, is an outlier."""
        if _SAME_SILENCE < now - self._silent_at < _STALE:
            self._samples, self._outlier_until = [], now + _STALE
        self._silent_at = now

    def in_doubt(self, now: float) -> bool:
        usual = max(self._least, self._acquitted * 0.5 ** ((now - self._acquitted_at) / _ACQUITTAL_HALF_LIFE))
        return now < self._outlier_until or (self._mean(now) or 0) > 2 * usual + _MIN_MARGIN

    def yields_to(self, witness: "Lags", now: float) -> bool:
        """Judges a server that is in doubt, and returns whether the witness should take this call."""
        own, other = self._mean(now), witness._mean(now)
        if own is not None and other is not None:
            if now < self._outlier_until:
                bar = (3 * other + _MIN_MARGIN) / 2
            else:
                bar = 2 * other + min(_MIN_MARGIN + 2 * other, _MAX_MARGIN)
            if own > bar:
                self._outlier_until = now + _STALE
            else:
                self._outlier_until, self._acquitted, self._acquitted_at = -math.inf, own, now
                witness._samples = []  # the next trial must not go by calmer times
        if now < self._outlier_until:
            return not self._due(now) or random.random() >= _OUTLIER_SHARE
        return other is None and witness._due(now)

    def _due(self, now: float) -> bool:
        return now - self._asked_at >= _GAP

    def _mean(self, now: float) -> float | None:
        """It leaves out the longest, which may have met a stall of this process."""
        samples = self._samples
        if len(samples) < _SAMPLES or now - self._noted_at >= _STALE:
            return None
        return (sum(samples) - max(samples)) / (_SAMPLES - 1)
