"""Which session is current: that of the innermost `with session:`, for as long as the session is open.

The statements form a stack in a ContextVar, so asyncio tasks inherit it. A generator has no context of its own: a
session that it entered would leak to its caller at a `yield`, and be gone if another thread resumed it. So it may not
enter one, unless handing the session to its caller is its purpose, as in a context manager or a fixture.
"""

import dis
import inspect
from contextvars import ContextVar
from dataclasses import dataclass
from functools import lru_cache
from types import CodeType, FrameType
from typing import Protocol

from .errors import WaypointError

_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_BEGINNINGS = frozenset({"__enter__", "__aenter__"})
_ENDINGS = frozenset({"__exit__", "__aexit__"})
_FIXTURE_RUNNERS = frozenset({"_pytest.fixtures", "pytest_asyncio.plugin"})
_EVENT_LOOPS = frozenset({"asyncio.events", "asyncio.runners"})
# A `with` statement begins with one of the first instructions, and then calls or awaits its manager by the others.
_OPENING = frozenset({"BEFORE_WITH", "BEFORE_ASYNC_WITH", "LOAD_SPECIAL"})
_CALLING = frozenset({"CALL", "GET_AWAITABLE", "LOAD_CONST", "SEND", "YIELD_VALUE"})


class Owner(Protocol):
    """A session."""

    _scopes: set["Scope"]


@dataclass(eq=False, slots=True)
class Scope:
    session: Owner | None
    outer: "Scope | None"
    guard: object = None
    """Has it left at the end of its `with` statement, if nothing else does."""


_top: ContextVar[Scope | None] = ContextVar("waypoint.session", default=None)


def current() -> Owner | None:
    """A session has ended once its last `with` has. A task that outlives it may be working for someone else by now."""
    scope = _top.get()
    return scope.session if scope and scope.session and scope.session._scopes else None


def absence() -> WaypointError:
    """Says why there is no current session."""
    if (scope := _top.get()) and scope.session:
        return WaypointError(
            "NOSESSION",
            "the session that started this task or thread has ended; "
            "hand each job its session, and call `cache.using(session)` or enter `with session:` there",
        )
    return WaypointError("NOSESSION", "there is no session here; call this inside `with session:` or middleware")


def check_statement(frame: FrameType | None) -> None:
    """Refuses the frame that is entering a session, if a generator could yield before the session is left.

    A plain function's `with` statement leaves it before the function returns. An ExitStack may belong to any caller.
    """
    by_statement = True
    while frame and _module_of(frame) not in _EVENT_LOOPS:  # a task has a context of its own
        caller = frame.f_back
        if not frame.f_code.co_flags & _GENERATOR:
            if frame.f_code.co_name in _BEGINNINGS:
                _check_thread(caller)
            elif by_statement and _begins_a_with(frame.f_code, frame.f_lasti):
                return
            else:
                by_statement = False
        elif caller and _module_of(caller) in _FIXTURE_RUNNERS:
            return
        elif caller and caller.f_code.co_name in _ENDINGS and _module_of(caller) == "contextlib":
            if by_statement:
                return  # it has no yield left
        elif not caller or caller.f_code.co_name not in _BEGINNINGS:
            raise WaypointError(
                "UNSUPPORTED",
                f"the generator {frame.f_code.co_qualname} cannot keep a session over a yield; "
                "call `cache.using(session)`, or enter the session by a `with` statement in a plain function",
            )
        frame = caller


def _check_thread(caller: FrameType | None) -> None:
    if caller and caller.f_code.co_qualname == "WorkerThread.run" and _module_of(caller).startswith("anyio."):
        raise WaypointError(
            "UNSUPPORTED",
            "FastAPI runs each half of a `def` dependency in a context of its own, which `with session:` "
            "cannot span; make it `async def`, or call `cache.using(session)`",
        )


@lru_cache(maxsize=1024)
def _begins_a_with(code: CodeType, offset: int) -> bool:
    """Whether the instruction at that offset is a `with` statement's own call of its manager."""
    names = [each.opname for each in dis.get_instructions(code) if each.offset <= offset]
    return next(name for name in reversed(names) if name not in _CALLING) in _OPENING


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def prepare(session: Owner | None) -> Scope:
    """None hides the session that was current."""
    return Scope(session, _top.get())


def enter(scope: Scope) -> None:
    """Makes its session current until `leave`."""
    if scope.session:
        scope.session._scopes.add(scope)
    _top.set(scope)


def find(session: Owner | None) -> Scope | None:
    """That of the session's last `enter`."""
    scope = _top.get()
    while scope and scope.session is not session:
        scope = scope.outer
    return scope


def leave(scope: Scope | None) -> None:
    """It may be called again, and in any context."""
    if scope is None:
        return
    if _top.get() is scope:
        _top.set(scope.outer)
    if scope.session:
        scope.session._scopes.discard(scope)
    scope.outer = scope.guard = None  # a connection's requests may inherit each other's contexts without end
