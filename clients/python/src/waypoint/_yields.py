"""Tells when a generator starts, yields to its caller and is resumed. An `await` is neither."""

import dis
import functools
import inspect
import sys
from collections.abc import Callable
from contextlib import suppress
from types import CodeType, FrameType
from typing import Any

_monitoring: Any = getattr(sys, "monitoring", None)  # since Python 3.12
_UNASSIGNED_TOOLS = (4, 3)
_AFTER_AWAIT = 3  # in the argument of a RESUME instruction

_Listener = Callable[[FrameType], object]


class Watcher:
    """It takes one of the interpreter's monitoring IDs when it is first given a generator."""

    def __init__(self, started: _Listener, resumed: _Listener, yielding: _Listener) -> None:
        self._started, self._resumed, self._yielding = started, resumed, yielding
        self._tool: int | None = None

    def watch(self, frame: FrameType) -> bool:
        """Returns whether every yield of a generator's `with` will be told of."""
        if frame.f_globals.get("__package__") == __package__:  # those have none
            return self._tool is not None
        if self._tool is None and _monitoring:
            self._claim()
        if self._tool is None:
            return False
        events = _monitoring.events.PY_START | _monitoring.events.PY_RESUME | _monitoring.events.PY_YIELD
        _monitoring.set_local_events(self._tool, frame.f_code, events)
        return True

    def _claim(self) -> None:
        for tool in _UNASSIGNED_TOOLS:
            with suppress(ValueError):  # it is taken, perhaps by another thread of ours
                _monitoring.use_tool_id(tool, name := f"waypoint {id(self)}")
            if _monitoring.get_tool(tool) == name:
                _monitoring.register_callback(tool, _monitoring.events.PY_START, self._on_start)
                _monitoring.register_callback(tool, _monitoring.events.PY_RESUME, self._on_resume)
                _monitoring.register_callback(tool, _monitoring.events.PY_YIELD, self._on_yield)
                self._tool = tool
                return

    def _on_start(self, *_: object) -> None:
        self._started(sys._getframe(1))

    def _on_resume(self, code: CodeType, offset: int) -> None:
        if code.co_code[offset + 1] & _AFTER_AWAIT != _AFTER_AWAIT:
            self._resumed(sys._getframe(1))

    def _on_yield(self, code: CodeType, _: int, value: object) -> None:
        if code.co_flags & inspect.CO_GENERATOR or type(value).__name__ == "async_generator_wrapped_value":
            self._yielding(sys._getframe(1))


@functools.lru_cache(1024)
def may_yield_in_statement(code: CodeType, offset: int) -> bool:
    """Judges a `with` that is being entered. Only Python 3.11 gives that instruction the whole statement's lines."""
    if _monitoring:
        return True
    steps = list(dis.get_instructions(code))
    start = next((step for step in steps if step.offset == offset and step.opname == "BEFORE_WITH"), None)
    if not start or not start.positions or not start.positions.lineno or not start.positions.end_lineno:
        return True
    lines = range(start.positions.lineno, start.positions.end_lineno + 1)
    name = "YIELD_VALUE" if code.co_flags & inspect.CO_GENERATOR else "ASYNC_GEN_WRAP"
    yields = any(step.opname == name and step.positions and step.positions.lineno in lines for step in steps)
    return yields or start.positions.col_offset is None  # as with -X no_debug_ranges
