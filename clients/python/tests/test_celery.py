from collections.abc import Iterator
from contextlib import contextmanager, suppress
from queue import Queue
from typing import Any
from uuid import uuid4

import pytest
from celery import Celery, chain, chord
from celery.contrib.testing.worker import start_worker
from celery.exceptions import SoftTimeLimitExceeded
from conftest import Cluster

import waypoint.celery
from waypoint import Change, Client, MessageId, Session, WaypointError
from waypoint.testing import Fake

cache = Fake().client
app = Celery(broker="memory://", backend="cache+memory://")
app.conf.update(broker_transport_options={"polling_interval": 0.01}, broker_connection_retry_on_startup=True)
waypoint.celery.install()


@app.task
def write(key: str) -> str:
    cache.set(key, "v")
    return Session.current().export()


@app.task
def read(key: str) -> str:
    try:
        return (cache.get(key) or b"stale").decode()
    except WaypointError as error:
        return error.code


@app.task
def join_and_read(tokens: list[str], keys: list[str]) -> bool:
    with Session.from_token(".".join(tokens)):
        return all(cache.mget(keys))


@app.task(bind=True)
def write_and_retry(task: Any, key: str) -> bool:
    if task.request.retries == 0:
        cache.set(key, "v")
        raise task.retry(countdown=0)
    return cache.get(key) == b"v"


@app.task(bind=True)
def count_and_retry(task: Any, key: str, attempts: list[str]) -> int:
    async def fail(words: Any, *rest: Any) -> Any:
        if attempt == "refused":
            raise WaypointError("OOM", "the shard is full")
        await run(words, *rest)
        raise WaypointError("TRYAGAIN", "the reply was lost")

    attempt, run, count = attempts[task.request.retries], cache._commands.run, 0
    with pytest.MonkeyPatch.context() as patch, suppress(WaypointError):
        if attempt in ("lost", "refused"):
            patch.setattr(cache._commands, "run", fail)
        if attempt != "skipped":
            count = cache.incr(key, write_id=MessageId(task.request.headers, step=0))
    if task.request.retries + 1 < len(attempts):
        raise task.retry(countdown=0, max_retries=len(attempts))
    return count


@app.task(bind=True)
def hold_and_retry(task: Any, key: str, lost: str) -> bool:
    async def lose(words: Any, *rest: Any) -> Any:
        reply = await run(words, *rest)
        if words[1].startswith(lost.encode()) and not task.request.retries:
            raise WaypointError("TRYAGAIN", "the reply was lost")
        return reply

    run, held = cache._commands.run, False
    with pytest.MonkeyPatch.context() as patch, suppress(WaypointError):
        patch.setattr(cache._commands, "run", lose)
        held = cache.set_if_absent(f"hold {key}", "ada", write_id=MessageId(task.request.headers, step=0))
        cache.incr(f"count {key}", write_id=MessageId(task.request.headers, step=1))
    if task.request.retries:
        return held
    cache.compare_and_delete(f"hold {key}", "ada")
    cache.using(Session()).set_if_absent(f"hold {key}", "a rival")
    raise task.retry(countdown=0)


@contextmanager
def first_reply_is_lost(task: Any) -> Iterator[None]:
    async def lose(*call: Any) -> Any:
        await run(*call)
        raise WaypointError("TRYAGAIN", "the reply was lost")

    run = cache._commands.run
    with pytest.MonkeyPatch.context() as patch:
        if not task.request.retries:
            patch.setattr(cache._commands, "run", lose)
        yield


@app.task(bind=True)
def release_after_retry(task: Any, key: str) -> tuple[bool, bool]:
    try:
        with first_reply_is_lost(task):
            held = cache.set_if_absent(key, "ada", write_id=MessageId(task.request.headers, step=0))
        return held, cache.do(key, "GET") == b"ada"
    except WaypointError as error:
        raise task.retry(countdown=0) from error
    finally:
        cache.compare_and_delete(key, "ada", write_id=MessageId(task.request.headers, step=1))


@app.task(
    bind=True,
    autoretry_for=(WaypointError,),
    default_retry_delay=0,
    on_retry=lambda _task, _error, _id, args, *_: cache.incr(args[0], -1),
)
def count_and_take_back(task: Any, key: str) -> int:
    with first_reply_is_lost(task):
        cache.incr(key, write_id=MessageId(task.request.headers, step=0))
    return int(cache.do(key, "GET"))


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def hold_that_lapses(task: Any, key: str) -> bool:
    if task.request.retries:
        cache.using(Session()).do(key, "SET", "a rival")
    with first_reply_is_lost(task):
        return cache.set_if_absent(key, "ada", write_id=MessageId(task.request.headers, step=0))


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def hold_with_the_runs_number(task: Any, key: str) -> bool:
    with first_reply_is_lost(task):
        return cache.set_if_absent(key, str(task.request.retries), write_id=MessageId(task.request.headers, step=0))


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def enqueue(task: Any, key: str, first: str) -> int:
    if task.request.retries:
        cache.using(Session()).do(key, "SREM", "job")  # a consumer
    cache.do(key, *first.split(), write_id=MessageId(task.request.headers, step=0))
    with first_reply_is_lost(task):
        cache.do(key, "SADD", "job", write_id=MessageId(task.request.headers, step=1))
    return int(cache.do(key, "SCARD"))


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def requeue(task: Any, key: str) -> int:
    cache.do(key, "SREM", "job", write_id=MessageId(task.request.headers, step=0))
    if task.request.retries == 1:
        raise task.retry(countdown=0)
    with first_reply_is_lost(task):
        cache.do(key, "SADD", "job", write_id=MessageId(task.request.headers, step=1))
    return int(cache.do(key, "SCARD"))


@app.task(bind=True)
def count_and_note_the_send(task: Any, key: str) -> None:
    with suppress(WaypointError), first_reply_is_lost(task):
        cache.incr(key, write_id=MessageId(task.request.headers, step=0))
    if not task.request.retries:
        task.retry(countdown=0, throw=False)
        seen_by_handlers.put("held" if task.request.waypoint_retries else "sent")


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def decide_in_steps(task: Any, key: str, commands: list[list[str]]) -> str:
    """The reply of the last command but one is lost at first. It returns the last two replies."""
    *before, in_doubt, read = commands
    for step, command in enumerate(before):
        cache.do(key, *command, write_id=MessageId(task.request.headers, step=step))
    with first_reply_is_lost(task):
        reply = cache.do(key, *in_doubt, write_id=MessageId(task.request.headers, step=len(before)))
    return " ".join(each.decode() if isinstance(each, bytes) else str(each) for each in (reply, cache.do(key, *read)))


@app.task(bind=True, autoretry_for=(WaypointError,), default_retry_delay=0)
def prepare_and_count(task: Any, key: str, first: str) -> int:
    step = MessageId(task.request.headers, step=0)
    if first == "delete":
        cache.delete(key, write_id=step)
    elif first == "atomic":
        cache.atomic([Change(f"name of {key}", key)])
    else:
        cache.do(key, *first.split(), write_id=None if first in ("GET", "DELIFEQ 1") else step)
    try:
        with first_reply_is_lost(task):
            cache.incr(key, write_id=MessageId(task.request.headers, step=1))
    finally:
        count = int(cache.do(key, "GET") or 0)  # a read ends no doubt
    return count


@app.task(bind=True)
def stamps(task: Any, earlier: list[str]) -> list[str]:
    seen = [*earlier, task.request.headers["waypoint-message"]]
    if not earlier:
        raise task.retry([seen], countdown=0)
    return seen


@app.task(bind=True)
def forward(task: Any) -> list[str]:
    return [task.request.headers["waypoint-message"], stamps.apply_async([["-"]], headers=task.request.headers).id]


@app.task(bind=True)
def forward_through_others(task: Any) -> list[str]:
    headers = task.request.headers
    callback = chord([read.si("k"), read.si("k")], stamps.si(["-"])).apply_async(headers=headers)
    step = chain(read.si("k"), stamps.si(["-"]).set(headers=headers)).apply_async()
    return [headers["waypoint-message"], callback.id, step.id]


@app.task(bind=True, max_retries=None)
def poll(task: Any) -> str:
    arrived_with = Session.current().export()
    cache.set("polled", str(task.request.retries))
    if task.request.retries < 5:
        raise task.retry(countdown=0)
    return arrived_with


@app.task
def decline() -> None:
    raise ValueError("declined")


seen_by_handlers: Queue[str] = Queue()


@app.task
def undo(_request: object, _error: object, _traceback: object, key: str) -> None:
    seen_by_handlers.put(read(key))


@pytest.fixture(autouse=True, scope="module")
def worker() -> Iterator[None]:
    with start_worker(app, perform_ping_check=False):
        yield


def outcome(result: Any) -> Any:
    return result.get(timeout=60, interval=0.01)


def test_task_continues_the_senders_session_and_no_other() -> None:
    with Session():
        cache.set("sent", "v")
        assert outcome(read.delay("sent")) == outcome(read.apply(["sent"])) == "v"
    with Session():
        assert outcome(read.delay("sent")) == "stale"
    assert outcome(read.delay("sent")) == "NOSESSION"


def test_every_copy_of_the_header_counts() -> None:
    with Session() as other:
        cache.set("copied", "v")
    with Session():
        assert outcome(read.apply_async(["copied"], headers={"Waypoint-Token": other.export()})) == "v"


def test_chains_and_retries_carry_what_was_written() -> None:
    with Session():
        assert outcome((write.si("chained") | read.si("chained")).delay()) == "v"
        assert outcome(write_and_retry.delay("retried"))


def test_soft_time_limit_that_comes_during_a_send_drops_no_token(monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupted(*_: Any, **__: Any) -> None:
        raise SoftTimeLimitExceeded  # Celery logs what a signal's handler raises, and sends the message

    with Session():
        cache.set("sent at the limit", "v")
        monkeypatch.setattr(waypoint.celery, "stamped", interrupted)
        assert outcome(read.delay("sent at the limit")) == "v"
        assert outcome(write_and_retry.delay("retried at the limit"))


def test_retries_do_not_grow_the_token() -> None:
    with Session():
        assert "." not in outcome(poll.delay())


def test_chord_callback_sees_every_branch() -> None:
    with Session():
        assert outcome(chord([write.si("a"), write.si("b")])(read.si("a"))) == "v"
        assert outcome(chord([write.si("c"), write.si("d")])(join_and_read.s(["c", "d"])))


def test_error_handler_sees_its_task_and_every_branch_of_a_chord() -> None:
    with Session():
        (write.si("own") | decline.si().on_error(undo.s(key="own"))).delay()
        assert seen_by_handlers.get(timeout=60) == "v"
        chord([write.si("held"), decline.si()])(read.si("held").on_error(undo.s(key="held")))
        assert seen_by_handlers.get(timeout=60) == "v"


@pytest.mark.parametrize("send", [read.apply_async, read.apply])
def test_token_that_a_relay_gives_is_kept(send: Any) -> None:
    with Session() as booking:
        cache.set(key := f"stored for {send.__name__}", "v")
    assert outcome(send([key], headers={waypoint.HEADER: booking.export()})) == "v"
    with Session():
        assert outcome(send([key], headers={waypoint.HEADER: booking.export()})) == "v"


@pytest.mark.usefixtures("fake")
def test_each_message_has_a_stamp_of_its_own() -> None:
    with Session():
        given = waypoint.message_headers()
        seen = outcome(stamps.delay([])) + outcome(stamps.apply_async([[]], headers=dict(given)))
    assert len(set(seen)) == 4 and seen[2] == given["waypoint-message"]


@pytest.mark.parametrize("in_chain", [False, True])
def test_error_handler_that_is_linked_to_a_chords_branches_sees_the_others(
    in_chain: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(app.conf, "task_allow_error_cb_on_chord_header", True)
    failing = decline.si() | read.si("linked") if in_chain else decline.si()
    with Session():
        chord([write.si("linked"), failing], read.si("linked")).on_error(undo.s(key="linked")).delay()
    assert [seen_by_handlers.get(timeout=60) for _ in range(2)] == ["v"] * 2


@pytest.mark.parametrize("end", ["chord", "chain in a chord"])
@pytest.mark.parametrize("is_a_branch", [False, True])
def test_error_handler_of_a_branch_that_ends_in_a_chord_sees_every_write(
    end: str, is_a_branch: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def steps() -> list[Any]:
        return [read.si(key), read.si(key)]

    monkeypatch.setattr(app.conf, "task_allow_error_cb_on_chord_header", True)
    monkeypatch.setitem(globals(), "seen_by_handlers", Queue())
    cache.using(Session()).set(key := f"nested {end} {is_a_branch}", "v")
    failing = decline.si() | chord(steps(), read.si(key) if end == "chord" else chain(steps()))
    whole = chord([write.si(key), failing], read.si(key)) if is_a_branch else failing
    with Session():
        whole.on_error(undo.s(key=key)).delay()
    assert seen_by_handlers.get(timeout=60) == "v"


def test_error_handler_that_is_sent_as_a_task_sees_every_write() -> None:
    cache.using(Session()).set("unrelated", "v")
    handled = (handler := read.si("unrelated")).freeze()
    with Session():
        decline.si().on_error(handler).delay()
    assert outcome(handled) == "v"


@pytest.mark.usefixtures("fake")
def test_subtask_with_its_parents_headers_has_a_stamp_of_its_own() -> None:
    with Session():
        parents, subtask = outcome(forward.delay())
    assert outcome(app.AsyncResult(subtask))[1] != parents


@pytest.mark.usefixtures("fake")
@pytest.mark.parametrize(
    ("attempts", "count"),
    [("lost answered", 1), ("lost skipped refused lost answered", 1), ("lost answered answered", 2)],
)
def test_retry_decides_anew_only_once_nothing_is_in_doubt(attempts: str, count: int) -> None:
    with Session():
        assert outcome(count_and_retry.delay(attempts, attempts.split())) == count


@pytest.mark.usefixtures("fake")
def test_tasks_that_others_send_with_a_parents_headers_have_stamps_of_their_own() -> None:
    with Session():
        parents, *tasks = outcome(forward_through_others.delay())
    assert len({parents, *(outcome(app.AsyncResult(task))[1] for task in tasks)}) == 3


@pytest.mark.usefixtures("fake")
@pytest.mark.parametrize("lost", ["hold", "count"])
def test_retry_believes_no_hold_that_its_task_has_released(lost: str) -> None:
    with Session():
        assert outcome(hold_and_retry.delay(lost, lost)) is False
        assert cache.do(f"count {lost}", "GET") == b"1"


@pytest.mark.usefixtures("fake")
def test_retry_believes_no_hold_that_its_task_releases_after_sending_it() -> None:
    with Session():
        held, holds = outcome(release_after_retry.delay("released late"))
        assert held == holds


@pytest.mark.usefixtures("fake")
def test_retry_repeats_no_reply_to_what_on_retry_has_undone() -> None:
    with Session():
        assert outcome(count_and_take_back.delay("taken back")) == 1


@pytest.mark.usefixtures("fake")
def test_retry_believes_no_hold_that_a_rival_has_taken_over() -> None:
    with Session():
        assert outcome(hold_that_lapses.delay("lapsed")) is False


@pytest.mark.usefixtures("fake")
@pytest.mark.parametrize(
    "first", ["DEL", "SET 0", "delete", "SET 0 NX", "GET", "INCRBY 0", "DELIFEQ 1", "DELIFEQ 7", "atomic"]
)
def test_retry_repeats_a_decision_in_doubt_only_if_it_has_undone_it(first: str) -> None:
    with Session():
        assert outcome(prepare_and_count.delay(f"prepared {first}", first)) == 1


@pytest.mark.usefixtures("fake")
def test_retry_knows_its_own_hold_though_it_has_another_value() -> None:
    with Session():
        assert outcome(hold_with_the_runs_number.delay("numbered")) is True


@pytest.mark.usefixtures("fake")
@pytest.mark.parametrize("first", ["PERSIST", "SREM job"])
def test_retry_adds_nothing_again_that_a_consumer_has_taken(first: str) -> None:
    with Session():
        assert outcome(enqueue.delay(f"jobs {first}", first)) == 0


@pytest.mark.usefixtures("fake")
def test_second_retry_believes_no_add_that_the_first_has_removed() -> None:
    with Session():
        assert outcome(requeue.delay("requeued jobs")) == 1


@pytest.mark.usefixtures("fake")
@pytest.mark.parametrize(("limit", "retry"), [(None, "held"), (600, "sent")])
def test_retry_is_not_held_where_a_time_limit_could_lose_it(
    limit: int | None, retry: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(globals(), "seen_by_handlers", Queue())
    with Session():
        count_and_note_the_send.apply_async([f"limit {limit}"], time_limit=limit)
    assert seen_by_handlers.get(timeout=60) == retry


SCRIPTS = {
    "take": "return redis.call('SET', KEYS[1], 'ada', 'NX') and 1 or 0",
    "take field": "return redis.call('HSETNX', KEYS[1], 'f', 'ada')",
    "release": "return redis.call('DEL', KEYS[1])",
    "pop": "return redis.call('LPOP', KEYS[1])",
}


@pytest.mark.usefixtures("session")
@pytest.mark.parametrize(
    ("start", "commands", "replies"),
    [
        ("GET", "release, SET ada NX, GET", "OK ada"),
        ("GET", "UNLINK, SETNX ada, GET", "1 ada"),
        ("GET", "PEXPIRE 0, take, GET", "1 ada"),
        ("GET", "release, take, GET", "1 ada"),
        ("GET", "UNLINK, RPUSH a, RPUSH b, LLEN", "2 2"),
        ("HSET other v", "HDEL f, HSET f v, HGET f", "1 v"),
        ("HSET other v", "HDEL f, HINCRBY f 1, HGET f", "1 1"),
        ("SADD other", "SREM m, SADD m, SCARD", "1 2"),
        ("ZADD 1 other", "ZREM m, ZADD NX 0 m, ZCARD", "1 2"),
        ("GET", "LREM 0 a, RPUSH a, LLEN", "1 1"),
        ("ZADD 1 other", "ZREMRANGEBYSCORE 7 7, ZADD 7 m, ZCARD", "1 2"),
        # These undo nothing.
        ("GET", "PERSIST, SET ada NX, GET", "OK ada"),
        ("GET", "PERSIST, take, GET", "1 ada"),
        ("GET", "HSETNX f 0, HINCRBY f 1, HGET f", "1 1"),
        ("GET", "PERSIST, ZADD 0 m, ZCARD", "1 1"),
        ("RPUSH a b c", "LPOP, LPOP, LLEN", "b 0"),
        ("RPUSH a b c", "pop, pop, LLEN", "b 0"),
        ("RPUSH a", "PERSIST, pop, LLEN", "a 0"),
    ],
)
def test_retry_decides_anew_only_what_it_has_undone(
    start: str, commands: str, replies: str, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    steps = [["EVAL", SCRIPTS[step]] if step in SCRIPTS else step.split() for step in commands.split(", ")]
    with Client(cluster.addrs, timeout=60) as real:
        monkeypatch.setitem(globals(), "cache", real)
        real.do(key := f"{uuid4()} {commands}", *start.split())
        assert outcome(decide_in_steps.delay(key, steps)) == replies


@pytest.mark.xfail(raises=AssertionError, reason="nobody can tell what a script has stored")
@pytest.mark.usefixtures("session")
def test_retry_believes_no_scripts_hold_that_it_has_released_in_part(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    steps = [["HDEL", "f"], ["EVAL", SCRIPTS["take field"]], ["HGET", "f"]]
    with Client(cluster.addrs, timeout=60) as real:
        monkeypatch.setitem(globals(), "cache", real)
        real.hset(key := f"{uuid4()} in part", {"other": "v"})
        assert outcome(decide_in_steps.delay(key, steps)) == "1 ada"
