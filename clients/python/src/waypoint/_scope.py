"""Which session is current: the stack of `with session:` statements that are open.

The stack is in a ContextVar, so asyncio tasks inherit it. But a generator has no context of its own, and whoever
resumes it may do so in another, as servers do with a streamed body. So a `with` in a generator is also remembered
under that generator, and holds whenever the generator runs. While it is suspended, its caller has its own session back.
A task that inherits such a scope may have been started by either, so it is in both sessions.
"""

import asyncio
import inspect
import sys
import threading
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from types import CodeType, FrameType
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .session import Session

_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_WRAPPERS = frozenset({"__enter__", "__aenter__", "enter_context", "enter_async_context"})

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


_top: ContextVar[_Scope | None] = ContextVar("waypoint.session", default=None)
_in_generators: dict[_Generator, list[_Scope]] = {}


def current() -> "Session | None":
    scope = _innermost()
    if scope and scope.generator and scope.runner != _runner() and scope is not _running_generators_scope():
        return _inherited(scope)
    return scope.session if scope else None


def _inherited(scope: _Scope) -> "Session | None":
    if scope.generator and scope.inherited is None:
        own, callers = scope.session, _inherited(scope.outer) if scope.outer else None
        scope.inherited = own._joined_to(callers) if own and callers and own is not callers else own
    return scope.inherited or scope.session


def prepare(session: "Session | None") -> _Scope:
    """None hides the session that was current."""
    generator, outer, running = _entering_generator(), _innermost(), _running_generators_scope()
    if running and outer is running and (caller := _callers(_top.get())) is not _callers(running):
        # The generator began on another stack, which must not take the place of its present caller's.
        outer = _Scope(running.session, caller, running.generator, running.within, _runner(), original=running)
    return _Scope(session, outer, generator, running, _runner() if generator else 0)


def _callers(top: _Scope | None) -> _Scope | None:
    """The first scope that is not of a generator in this task or thread."""
    runner = _runner()
    return next((scope for scope in _outwards(top) if scope.runner != runner), None)


def enter(scope: _Scope) -> None:
    """Makes its session current until `leave`."""
    if scope.generator:
        _in_generators.setdefault(scope.generator, []).append(scope)
    _top.set(scope)


def find(session: "Session | None") -> _Scope | None:
    """That of the session's last `enter`."""
    return next((scope for scope in _outwards(_innermost()) if scope.session is session), None)


def leave(scope: _Scope | None) -> None:
    """Ends it, and the scopes that unfinished generators have left on top of it. It may be called again."""
    if scope is None:
        return
    if scope.generator:
        scopes = _in_generators.get(scope.generator, [])
        if scope in scopes:
            scopes.remove(scope)
        if not scopes:
            _in_generators.pop(scope.generator, None)
        for copy in [other for other in _outwards(_top.get()) if other.original is scope]:
            leave(copy)
    if scope.generator is None or _top.get() is scope:
        _top.set(scope.outer)
    else:
        # The generator ends in a context that has other scopes, and those stay.
        for inner in _outwards(_top.get()):
            if inner.outer is scope:
                inner.outer = scope.outer
    scope.guard = None


def leave_if_open(scope: _Scope) -> None:
    """Does nothing in another's context, where a statement's frame may be collected."""
    if scope in _outwards(_innermost()):
        leave(scope)


def _innermost() -> _Scope | None:
    top, running = _top.get(), _running_generators_scope()
    if not running and (top is None or top.generator is None):
        return top
    caller = _callers(top)
    if running:  # only a scope that was entered within the generator's comes before that
        return caller if caller and caller.within is running else running
    # A suspended generator's scope stays for the tasks that it started, and for a caller that has no other, as with
    # a test's fixture.
    return caller or top


def _runner() -> int:
    try:
        return id(asyncio.current_task())
    except RuntimeError:  # no event loop runs here
        return threading.get_ident()


def _outwards(scope: _Scope | None) -> Iterator[_Scope]:
    while scope:
        yield scope
        scope = scope.outer


def _running_generators_scope() -> _Scope | None:
    frame = sys._getframe(1) if _in_generators else None
    while frame:
        if frame.f_code.co_flags & _GENERATOR and (scopes := _in_generators.get(_name(frame))):
            return scopes[-1]
        frame = frame.f_back
    return None


def _entering_generator() -> _Generator | None:
    """Finds the frame of the `with` statement, past any context managers that wrap the session's."""
    frame = sys._getframe(2)
    while frame.f_back and (frame.f_code.co_name in _WRAPPERS or _is_context_manager(frame, frame.f_back)):
        frame = frame.f_back
    return _name(frame) if frame.f_code.co_flags & _GENERATOR else None


def _is_context_manager(frame: FrameType, caller: FrameType) -> bool:
    return bool(frame.f_code.co_flags & _GENERATOR) and caller.f_code.co_name in _WRAPPERS


def _name(frame: FrameType) -> _Generator:
    return id(frame), frame.f_code
