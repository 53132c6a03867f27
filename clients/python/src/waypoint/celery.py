"""Carries the token to Celery tasks, and on through chains, links and retries.

A task whose message has no token runs without a session, so its cache calls fail with NOSESSION rather than read
stale data. Celery starts a chord's callback, and any error handler, from one task whose token may lack the writes of
others. So those sync with every region before their first cache call.

A retry is a new message, and makes its decisions anew. But one with the task's `MessageId` that got no answer keeps
its ID, and so is not made twice. Such a retry is sent only once its task has ended, which may yet undo the decision,
unless a hard time limit could end the task first.
"""

import copy
import functools
from collections.abc import Callable
from contextlib import nullcontext, suppress
from typing import Any
from weakref import WeakSet

from celery import Task, current_task, signals
from celery.backends.base import Backend

from . import _homes, _scope, _undecided
from ._io import finish
from ._message import MESSAGE_HEADER, own_stamp
from ._stamps import stamped
from ._token import ALL
from .errors import WaypointError
from .session import HEADER, Session, copies_of, current_or_none, token_in

_DOUBTS_HEADER = "waypoint-in-doubt"
_OWNER_HEADER = (
    "waypoint-stamped-task"  # a stamp and the ID of the task that took it, which shows a copy for what it is
)


_limited_apps: WeakSet[Any] = WeakSet()  # those whose worker has a hard time limit; its children inherit this


def install() -> None:
    """Call this once in every process that sends or runs tasks."""
    signals.before_task_publish.connect(_inject)
    signals.worker_init.connect(_note_time_limit)
    signals.task_prerun.connect(_enter)
    signals.task_postrun.connect(_leave)
    _mark_error_handlers()
    _hold_retries_in_doubt()


@functools.cache
def _mark_error_handlers() -> None:
    """Celery calls or sends them inside the task that finds the failure, and no signal tells of that."""
    Backend.chord_error_from_stack = _after_every_write(Backend.chord_error_from_stack)
    Backend._call_task_errbacks = _after_every_write(Backend._call_task_errbacks)


def _after_every_write(handle: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(handle)
    def marked(*args: Any, **kwargs: Any) -> Any:
        with current_or_none() or Session() as session:
            session.merge(ALL)
            return handle(*args, **kwargs)

    return marked


@functools.cache
def _hold_retries_in_doubt() -> None:
    """`retry` sends its message ahead of `finally` and `on_retry`, and no signal can hold that back."""
    send = Task.apply_async

    @functools.wraps(send)
    def apply_async(task: Any, args: Any = None, kwargs: Any = None, *rest: Any, **options: Any) -> Any:
        has_doubts = _doubts_for({"id": options.get("task_id"), "retries": options.get("retries") or 0})
        held = getattr(current_task.request, "waypoint_retries", None) if has_doubts else None
        is_lent = options.get("producer") or options.get("connection")  # those may be closed by then
        if held is None or is_lent or _may_be_killed(current_task):
            return send(task, args, kwargs, *rest, **options)
        held.append(
            (current_or_none(), functools.partial(send, task, *copy.deepcopy((args, kwargs)), *rest, **options))
        )
        return task.AsyncResult(options["task_id"])

    Task.apply_async = apply_async


def _note_time_limit(sender: Any, **_: Any) -> None:
    if getattr(sender, "time_limit", None):
        _limited_apps.add(sender.app)


def _may_be_killed(task: Any) -> bool:
    """A hard time limit would lose a retry that is held, even with `acks_late`."""
    return bool((task.request.timelimit or [None])[0] or task.time_limit or task.app in _limited_apps)


def _inject(headers: dict[str, Any], **_: Any) -> None:
    """Celery sends the message even if this raises, as at a soft time limit. So the token goes in before any wait."""
    session, given = current_or_none(), token_in(headers)
    _put_token(session, given, headers)
    # A retry or a subtask may have a copy of another task's headers. A relayed message keeps its own stamp.
    running = _stamps_of(current_task.request) if current_task else []
    owners = [owner.partition(" ") for owner in copies_of(_OWNER_HEADER, headers.items())]
    copied = {*running, *(stamp for stamp, _, task_id in owners if task_id != headers.get("id"))}
    _drop(_OWNER_HEADER, headers)
    _drop(_DOUBTS_HEADER, headers)
    if doubts := _doubts_for(headers):
        headers[_DOUBTS_HEADER] = " ".join(f"{name}={stamp}" for name, stamp in doubts.items())
    if session and set(copies_of(MESSAGE_HEADER, headers.items())) <= copied:
        _drop(MESSAGE_HEADER, headers)
        with suppress(WaypointError):  # tasks are sent while the cache is down too; only a MessageId then fails
            fresh = finish(stamped(session, _homes.blocking, quick=True))[MESSAGE_HEADER]
            _put_token(session, given, headers)  # the session has moved past the stamp
            headers[MESSAGE_HEADER] = fresh
    if stamp := own_stamp(copies_of(MESSAGE_HEADER, headers.items())):
        headers[_OWNER_HEADER] = f"{stamp} {headers.get('id')}"


def _put_token(session: Session | None, given: str | None, headers: dict[str, Any]) -> None:
    """A token that the sender has given counts too, as when an outbox relays one that it has stored."""
    covered = _covered_by(session)
    parts = [part for part in given.split(".") if part not in covered] if given else []
    parts += session.export().split(".") if session else []
    _drop(HEADER, headers)
    if _may_be_chord_callback(headers.get("id")):
        parts.append(ALL)
    if parts:
        headers[HEADER] = ".".join(dict.fromkeys(parts))


def _drop(header: str, headers: dict[str, Any]) -> None:
    for name in [name for name in headers if name.lower() == header]:
        del headers[name]


def _fields_of(request: Any) -> list[tuple[str | bytes, object]]:
    return [*vars(request).items(), *(request.headers or {}).items()]


def _stamps_of(request: Any) -> list[str]:
    return copies_of(MESSAGE_HEADER, _fields_of(request))


def _doubts_for(headers: dict[str, Any]) -> dict[str, str]:
    """Those that a message takes over from the running task. A task that replaces that one has its ID too."""
    if not _is_retry(headers.get("id")) or headers.get("retries", 0) <= current_task.request.retries:
        return {}
    return dict(getattr(current_task.request, "waypoint_doubts", _inherited_by(current_task.request)))


def _inherited_by(request: Any) -> dict[str, str]:
    pairs = " ".join(copies_of(_DOUBTS_HEADER, _fields_of(request))).split()
    return {name: stamp for name, _, stamp in (pair.partition("=") for pair in pairs)}


def _covered_by(session: Session | None) -> list[str]:
    """The running task's own session covers the tokens of its message, which a retry copies."""
    own = session and current_task and getattr(current_task.request, "waypoint_session", None) is session
    return current_task.request.waypoint_began_with if own else []


def _is_retry(task_id: str | None) -> bool:
    return bool(current_task) and task_id == current_task.request.id


def _may_be_chord_callback(task_id: str | None) -> bool:
    if not current_task or _is_retry(task_id):
        return False
    return bool(current_task.request.chord or current_task.name == "celery.chord_unlock")


def _enter(task: Any, **_: Any) -> None:
    session, senders = _session_of(task.request), current_or_none() if task.request.is_eager else None
    if session and senders:
        senders.merge(session.export())
    task.request.waypoint_session, task.request.waypoint_retries = senders or session, []
    task.request.waypoint_began_with = session.export().split(".") if session else []
    if stamp := own_stamp(_stamps_of(task.request)):
        task.request.waypoint_doubts = doubts = _undecided.follow(stamp)
        doubts.update(_inherited_by(task.request))
        doubts.follows_a_retry = task.request.retries > 1
        if session:
            session._doubts[stamp] = doubts
    _scope.enter(_scope.prepare(task.request.waypoint_session))


def _session_of(request: Any) -> Session | None:
    token = token_in(_fields_of(request))
    if not token:
        return None
    session = Session()
    session._relay(token)  # Celery would only log an error here, and run the task
    return session


def _leave(task: Any, **_: Any) -> None:
    held, task.request.waypoint_retries = task.request.waypoint_retries, None
    try:
        for session, send in held:
            with session or nullcontext():
                send()
    finally:
        _scope.leave(_scope.find(task.request.waypoint_session))
