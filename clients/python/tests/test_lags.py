"""The rule for leaving a slow server, in made-up time. Conformance has the story for real servers."""

from waypoint._lags import Lags


class Pair:
    """A caller of a first server and its witness, once a millisecond."""

    def __init__(self) -> None:
        self.first, self.witness, self.now = Lags(), Lags(), 0.0

    def share(self, first_ms: float, witness_ms: float) -> float:
        """The first server's share of a second's calls."""
        kept = 0
        for _ in range(1000):
            self.now += 0.001
            leaves = self.first.in_doubt(self.now) and self.first.yields_to(self.witness, self.now)
            server, lag_ms = (self.witness, witness_ms) if leaves else (self.first, first_ms)
            if server.take_turn(self.now):
                server.note(lag_ms / 1000, self.now)
            kept += not leaves
        return kept / 1000


def test_a_server_is_left_only_for_a_much_quicker_one() -> None:
    pair = Pair()
    assert pair.share(0.1, 0.1) == 1
    assert pair.share(13, 5) > 0.98
    assert pair.share(40, 20) > 0.98
    pair = Pair()
    pair.share(0.1, 0.1)
    pair.share(2, 0.1)
    assert pair.share(2, 0.1) < 0.1
    pair.share(0.1, 0.1)
    assert pair.share(0.1, 0.1) == 1


def test_only_a_second_silence_keeps_calls_away() -> None:
    pair = Pair()
    pair.first.fell_silent(0)
    pair.first.fell_silent(0.01)
    assert not pair.first.in_doubt(0.02)
    pair.first.fell_silent(0.8)
    assert pair.first.in_doubt(1.8)
    assert not pair.first.in_doubt(3)
