"""Which session is current: the stack of `with session:` statements that are open.

The stack is in a ContextVar, so asyncio tasks inherit it. But a generator has no context of its own, and whoever
resumes it may do so in another, as servers do with a streamed body. So a `with` in a generator is also remembered
under that generator, and holds whenever the generator runs. While it is suspended, its caller has its own session back.

While a generator runs, the context says so, and what it starts has its session alone. Any other task that inherits its
scope is in both sessions, since not every interpreter tells of every turn.
"""

import asyncio
import inspect
import sys
import threading
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import takewhile
from types import CodeType, FrameType
from typing import TYPE_CHECKING, NamedTuple

from ._yields import Watcher, may_yield_in_statement

if TYPE_CHECKING:
    from .session import Session

_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_WRAPPERS = frozenset({"__enter__", "__aenter__", "enter_context", "enter_async_context"})
_LENDS_THREAD = "run_until_future"  # asgiref runs a task's calls there, on top of frames that are not their callers'

_Generator = tuple[int, CodeType]  # names a frame without keeping it alive


@dataclass(eq=False)
class _Scope:
    session: "Session | None"
    outer: "_Scope | None"
    generator: _Generator | None
    """The generator whose `with` this is."""
    within: "_Scope | None"
    """The scope of the generator that was running when this one was entered."""
    runner: int
    """The task or thread that entered a generator's scope."""
    inherited: "Session | None" = None
    """The session of the tasks that inherit a generator's scope."""
    guard: object = None
    """Has it left at the end of its `with` statement, if nothing else does."""
    original: "_Scope | None" = None
    """The generator's scope that this one stands for, on a later caller's stack."""
    watched: bool = False
    """Whether its generator's yields are told of."""
    may_yield: bool = True
    """If not, only its generator can start a task in it."""
    loop: int = 0
    """The event loop in which it was entered, if any."""
    ended: bool = False
    displaced: "_Scope | None" = None
    """The top of the stack when this one was entered, if that was an unwatched generator's, whose tasks need it."""


class _Turn(NamedTuple):
    """A generator's run, from a `with` or a resumption to its next yield."""

    scope: _Scope
    over: _Scope | None
    """The innermost scope of a plain function when it began."""
    runner: int


_turns: ContextVar[tuple[_Turn, ...]] = ContextVar("waypoint.turns", default=())
_top: ContextVar[_Scope | None] = ContextVar("waypoint.session", default=None)
_in_generators: dict[_Generator, list[_Scope]] = {}


def current() -> "Session | None":
    if (turns := _turns.get()) and turns[-1].over is _plain(_top.get()):
        running = _running_generators_scope()
        if not running or _runs_this_loop(running):
            return _started_in(turns[-1])
    scope = _innermost()
    if scope and scope.generator and scope.runner != _runner() and scope is not _running_generators_scope():
        return _inherited(scope) if scope.may_yield else scope.session
    return scope.session if scope else None


def _started_in(turn: _Turn) -> "Session | None":
    """Another generator's scope may lie over that one's. It may have been closing, which begins no turn."""
    top = _top.get()
    if top and top.runner != _runner() and (top.original or top) is not turn.scope:
        generators = takewhile(lambda scope: scope.generator, _outwards(top))
        if any((scope.original or scope) is turn.scope for scope in generators):
            return _inherited(top)
    return turn.scope.session


def _inherited(scope: _Scope) -> "Session | None":
    if scope.generator and scope.inherited is None:
        own, callers = scope.session, _inherited(scope.outer) if scope.outer else None
        scope.inherited = own._joined_to(callers) if own and callers and own is not callers else own
    return scope.inherited or scope.session


def prepare(session: "Session | None") -> _Scope:
    """None hides the session that was current."""
    frame, outer, running = _entering_generator(), _innermost(), _running_generators_scope()
    # Nothing returns from an inherited scope that has ended, and requests may inherit each other's without end.
    while outer and outer.ended and not outer.generator and (beyond := outer.outer) and beyond.ended:
        outer.outer = beyond.outer
    if running and outer is running and (caller := _callers(_top.get())) is not _callers(running):
        # The generator began on another stack, which must not take the place of its present caller's.
        outer = _Scope(running.session, caller, running.generator, running.within, _runner(), original=running)
    if frame is None:
        top = None if running else _top.get()
        displaced = top if top and top is not outer and not (top.original or top).watched else None
        return _Scope(session, outer, None, running, 0, loop=_loop(), displaced=displaced)
    scope = _Scope(session, outer, _name(frame), running, _runner(), watched=_watcher.watch(frame), loop=_loop())
    scope.may_yield = scope.watched or may_yield_in_statement(frame.f_code, frame.f_lasti)
    return scope


def _plain(top: _Scope | None) -> _Scope | None:
    return next((scope for scope in _outwards(top) if scope.generator is None), None)


def _begin_turn(generator: _Generator) -> None:
    if (scopes := _in_generators.get(generator)) and scopes[-1].watched:
        _turns.set((*_other_turns(generator), _Turn(scopes[-1], _plain(_top.get()), _runner())))


def _end_turn(generator: _Generator) -> bool:
    """Returns whether it had one here."""
    others = _other_turns(generator)
    if had := len(others) < len(_turns.get()):
        _turns.set(others)
    return had


def _other_turns(generator: _Generator) -> tuple[_Turn, ...]:
    return tuple(turn for turn in _turns.get() if turn.scope.generator != generator or turn.runner != _runner())


_watcher = Watcher(
    started=lambda frame: _in_generators.pop(_name(frame), None),  # any are a freed generator's
    resumed=lambda frame: _begin_turn(_name(frame)),
    yielding=lambda frame: _end_turn(_name(frame)),
)


def _callers(top: _Scope | None) -> _Scope | None:
    """The first scope that is not of a generator in this task or thread."""
    runner = _runner()
    return next((scope for scope in _outwards(top) if scope.runner != runner), None)


def enter(scope: _Scope) -> None:
    """Makes its session current until `leave`."""
    if scope.generator:
        _in_generators.setdefault(scope.generator, []).append(scope)
    _top.set(scope)
    if scope.generator:
        _begin_turn(scope.generator)


def find(session: "Session | None") -> _Scope | None:
    """That of the session's last `enter`."""
    return next((scope for scope in _outwards(_innermost()) if scope.session is session), None)


def leave(scope: _Scope | None) -> None:
    """Ends it, and the scopes that unfinished generators have left on top of it. It may be called again."""
    if scope is None:
        return
    if scope.generator:
        forget(scope)
        for copy in [other for other in _outwards(_top.get()) if other.original is scope]:
            leave(copy)
    if scope.generator is None or _top.get() is scope:
        displaced = takewhile(lambda other: other is not scope.outer and other.generator, _outwards(scope.displaced))
        _top.set(next((other for other in displaced if not (other.original or other).ended), scope.outer))
    else:
        # The generator ends in a context that has other scopes, and those stay.
        for inner in _outwards(_top.get()):
            if inner.outer is scope:
                inner.outer = scope.outer
    if scope.generator and _end_turn(scope.generator):
        _begin_turn(scope.generator)
    scope.guard, scope.ended = None, True


def forget(scope: _Scope) -> None:
    """Takes it from its generator. One whose loop has closed is freed unfinished, and another gets its name."""
    if scope.generator:
        scopes = _in_generators.get(scope.generator, [])
        if scope in scopes:
            scopes.remove(scope)
        if not scopes:
            _in_generators.pop(scope.generator, None)


def leave_if_open(scope: _Scope) -> None:
    """Does nothing in another's context, where a statement's frame may be collected."""
    if scope in _outwards(_innermost()):
        leave(scope)


def _innermost() -> _Scope | None:
    top, running = _top.get(), _running_generators_scope()
    if not running and (top is None or top.generator is None):
        return top
    if running and _runs_this_loop(running) and any(_is_a_tasks(scope, running) for scope in _outwards(_callers(top))):
        return _callers(top)
    if running:  # only a scope that was entered within the generator's comes before that
        inner = _callers(top) if _loop() else _plain(top)  # a task may inherit another generator's
        return inner if inner and inner.within is running else running
    # A suspended generator's scope stays for the tasks that it started, and for a caller that has no other, as with
    # a test's fixture.
    return _callers(top) or top


def _runner() -> int:
    try:
        return id(asyncio.current_task())
    except RuntimeError:  # no event loop runs here
        return threading.get_ident()


def _loop() -> int:
    try:
        return id(asyncio.get_running_loop())
    except RuntimeError:
        return 0


def _runs_this_loop(running: _Scope) -> bool:
    return _loop() not in (0, running.loop)


def _is_a_tasks(scope: _Scope, running: _Scope) -> bool:
    """Whether it comes before that of the generator which runs this loop. It may be from that one's earlier `with`."""
    if scope.within is running or scope.loop == _loop():
        return True
    return scope.generator is None and scope.within is not None and scope.within.generator == running.generator


def _outwards(scope: _Scope | None) -> Iterator[_Scope]:
    while scope:
        yield scope
        scope = scope.outer


def _running_generators_scope() -> _Scope | None:
    frame = sys._getframe(1) if _in_generators else None
    lent = False
    while frame:
        if frame.f_code.co_flags & _GENERATOR and (scopes := _in_generators.get(_name(frame))):
            return None if lent and _is_from_a_loop(scopes[-1]) else scopes[-1]
        lent |= frame.f_code.co_name == _LENDS_THREAD
        frame = frame.f_back
    return None


def _is_from_a_loop(generators: _Scope) -> bool:
    inner = takewhile(lambda scope: (scope.original or scope) is not generators, _outwards(_top.get()))
    scopes = (*inner, *(turn.scope for turn in _turns.get()))
    # A task keeps a function's ended scope. But asgiref may have left a generator's in the thread's context.
    return any(scope.loop for scope in scopes if not (scope.ended and scope.generator))


def _entering_generator() -> FrameType | None:
    """Finds the frame of the `with` statement, past any context managers that wrap the session's."""
    frame = sys._getframe(2)
    while frame.f_back and (frame.f_code.co_name in _WRAPPERS or _is_context_manager(frame, frame.f_back)):
        frame = frame.f_back
    return frame if frame.f_code.co_flags & _GENERATOR else None


def _is_context_manager(frame: FrameType, caller: FrameType) -> bool:
    return bool(frame.f_code.co_flags & _GENERATOR) and caller.f_code.co_name in _WRAPPERS


def _name(frame: FrameType) -> _Generator:
    return id(frame), frame.f_code
