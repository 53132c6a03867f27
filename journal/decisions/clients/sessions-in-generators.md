# A `with session:` belongs to its generator

- About: sessions in streamed Python bodies
- State: replaced by [python-never-guesses](python-never-guesses.md)
- Commit: b69cf40b

## The problem

Python kept its sessions on a stack in a `ContextVar`. A streamed body that entered `with Session.from_token(t):` around its `yield`s read the old value from its second chunk on, and writes in a fork got `LATEWRITE`. Our WSGI middleware popped the top of the stack after each chunk, which was the body's session. Starlette runs each chunk in a fresh copy of the context, so what one chunk sets is gone in the next.

A generator has no context of its own. That also works the other way: between yields, its caller was in the generator's session, without its own token.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Run a WSGI body in one `Context` | Leaves Starlette, which resumes the generator beyond our reach. |
| One mutable stack for each request | A `with` in one of its tasks would change the session of the others. |
| Refuse a `with` in a generator | The docs advise one, and pytest's fixtures are generators. |
| Merge every open session into the request's | Reads are right, but writes go to the wrong session. |
| **Remember the scope under the generator's frame too** | Chosen. It holds whenever that frame is on the stack, whoever resumes it. |

The frame is that of the `with` statement, past wrappers such as `contextmanager`. We first meant to register every generator on the stack, but then the tasks of an `asyncio.run` inside one would share a session. The registry holds a frame's address, so an abandoned generator is still collected, which ends its scope.

While the generator is suspended, the task or thread that entered the scope skips it, if it has another session. Other tasks do not, since the generator may have started them.

With no generator open, on one core, a `with` takes about 3 µs and `Session.current()` 0.2 µs. While one is open anywhere in the process, each look-up walks the stack.

## Tasks

A task that the *caller* starts between two yields gets the same copy of the context as one that the generator starts, and nothing tells them apart. It had the generator's session, and missed its caller's writes.

Seeing who starts it would take a task factory on every loop, which misses threads, or a tracer for each `yield`. So such a task is in both sessions: its calls carry both tokens, and advance both. A larger past is never wrong. It is refused a late write only if the generator's session is.

## Django's saves

The session engine wrote with a plain `SET`, whose late copy undid a later save after about half of 13 pauses of a node. With IDs it did after none. But IDs order writes by their senders' clocks, and a browser's two saves have no token between them. So the engine reads the key back with a plain command, and writes again while it still finds the value that it meant to replace.
