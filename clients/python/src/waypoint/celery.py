"""Carries the token to Celery tasks, and on through chains, links and retries.

A task whose message has no token runs without a session, so its cache calls fail with NOSESSION rather than read
stale data. That includes a chord's callback: Celery sends it from one branch, whose token lacks the others' writes.
"""

from typing import Any

from celery import current_task, signals

from .session import HEADER, Session, current_or_none, pop, push


def install() -> None:
    """Call this once in every process that sends or runs tasks."""
    signals.before_task_publish.connect(_inject)
    signals.task_prerun.connect(_enter)
    signals.task_postrun.connect(_leave)


def _inject(headers: dict[str, Any], **_: Any) -> None:
    session = current_or_none()
    if session is None or _may_be_chord_callback(headers.get("id")):
        headers.pop(HEADER, None)
    else:
        headers[HEADER] = session.export()


def _may_be_chord_callback(task_id: str | None) -> bool:
    if not current_task or task_id == current_task.request.id:  # the latter is a retry
        return False
    return bool(current_task.request.chord or current_task.name == "celery.chord_unlock")


def _enter(task: Any, **_: Any) -> None:
    if task.request.is_eager:
        push(current_or_none())
        return
    token = task.request.get(HEADER) or (task.request.headers or {}).get(HEADER)
    session = Session() if token else None
    if session:
        session._relay(str(token))  # Celery would only log an error here, and run the task
    push(session)


def _leave(**_: Any) -> None:
    pop()
