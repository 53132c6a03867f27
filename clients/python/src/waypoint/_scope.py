"""Which session is current: that of the innermost `with session:`, for as long as the session is open.

The statements form a stack in a ContextVar, so asyncio tasks inherit it. A generator has no context of its own: a
session that it entered would leak to its caller at a `yield`, and be gone if another thread resumed it. So it may not
enter one, unless handing the session to its caller is its purpose, as in a context manager or a fixture.
"""

import inspect
from contextvars import ContextVar
from dataclasses import dataclass
from types import FrameType
from typing import TYPE_CHECKING

from .errors import WaypointError

if TYPE_CHECKING:
    from .session import Session

_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_WRAPPERS = frozenset({"__enter__", "__aenter__", "enter_context", "enter_async_context"})
_ENDINGS = frozenset({"__exit__", "__aexit__"})
_FIXTURE_RUNNERS = frozenset({"_pytest.fixtures", "pytest_asyncio.plugin"})


@dataclass(eq=False, slots=True)
class Scope:
    session: "Session | None"
    outer: "Scope | None"
    guard: object = None
    """Has it left at the end of its `with` statement, if nothing else does."""


_top: ContextVar[Scope | None] = ContextVar("waypoint.session", default=None)


def current() -> "Session | None":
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


def check_statement(frame: FrameType) -> None:
    """Refuses the frame that is entering a session, if that could not stay current to the end of its `with`."""
    while caller := frame.f_back:
        if not frame.f_code.co_flags & _GENERATOR:
            if frame.f_code.co_name not in _WRAPPERS:
                return
            if caller.f_code.co_qualname == "WorkerThread.run" and _module_of(caller).startswith("anyio."):
                raise WaypointError(
                    "UNSUPPORTED",
                    "FastAPI runs each half of a `def` dependency in a context of its own, which `with session:` "
                    "cannot span; make it `async def`, or call `cache.using(session)`",
                )
        elif _module_of(caller) in _FIXTURE_RUNNERS:
            return
        elif caller.f_code.co_name in _ENDINGS and _module_of(caller) == "contextlib":
            return  # it has no yield left
        elif caller.f_code.co_name not in _WRAPPERS:
            break
        frame = caller
    if frame.f_code.co_flags & _GENERATOR:
        raise WaypointError(
            "UNSUPPORTED",
            f"the generator {frame.f_code.co_qualname} cannot keep `with session:` over a yield; "
            "call `cache.using(session)` there, or move the `with` into a plain function",
        )


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def prepare(session: "Session | None") -> Scope:
    """None hides the session that was current."""
    return Scope(session, _top.get())


def enter(scope: Scope) -> None:
    """Makes its session current until `leave`."""
    if scope.session:
        scope.session._scopes.add(scope)
    _top.set(scope)


def find(session: "Session | None") -> Scope | None:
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
