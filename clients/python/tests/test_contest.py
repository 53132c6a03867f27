"""The rule for leaving a starved machine, in made-up time."""

from waypoint._contest import Contests


class Caller:
    """A caller of three servers, once a millisecond."""

    def __init__(self) -> None:
        self.contests, self.now = Contests(lambda _: ["a", "b", "c"]), 0.0

    def shares(self, **times_ms: float) -> dict[str, float]:
        """Each server's share of the second half of 40 s."""
        shares: dict[str, float] = {}
        for call in range(40_000):
            self.now += 0.001
            side = self.contests.side_for()
            server = side.server if side else self.contests.chosen or "a"
            self.contests.note(side, times_ms[server] / 1000, False, self.now)
            if call >= 20_000:
                shares[server] = shares.get(server, 0) + 1 / 20_000
        return shares


def test_a_server_is_kept_while_it_is_quick_or_the_others_are_nearly_as_slow() -> None:
    caller = Caller()
    assert list(caller.shares(a=40, b=1, c=1)) == ["a"]
    assert caller.shares(a=100, b=90, c=90)["a"] > 0.9


def test_a_slow_server_is_left_for_one_that_is_quick_until_it_recovers() -> None:
    caller = Caller()
    assert caller.shares(a=100, b=100, c=30)["c"] > 0.9
    assert list(caller.shares(a=30, b=30, c=30)) == ["a"]
