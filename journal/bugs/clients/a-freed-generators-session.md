# A later generator got a freed one's session

- About: a Python generator at a freed one's address
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** Flask streamed an async generator that held `with Session.current().fork():`, through a bridge that closes its event loop without closing the generator. After some callers had left early, 1 to 3 of 1,500 requests found an earlier request's session current, and read stale.

**Cause.** Such a generator is freed with no `__exit__`. Its scope stayed on record under its frame's address, which a later generator of the same function then got.

**Fix.** A scope is taken from its generator when its `with` statement's frame lets go of `__exit__` for good. Since Python 3.12, a generator's start also drops whatever is on record under its address. That covers `ExitStack` and other wrappers that call `__enter__` themselves, and another thread that takes the address while the old frame's variables are being freed.

**Ruled out.** The statement's existing guard cannot do this: the collector calls it before closing a generator that is in a cycle, whose `finally` would then run in another session. So the sign is a weak reference to a code object, which the collector ignores. Keeping the frame would reserve its address, but also its variables, with whatever locks and connections they hold.

**Test.** `clients/python/tests/test_abandoned_generators.py`.

**What is left.** On Python 3.11, the two cases that need a generator's start. The test has `ExitStack` there as an expected failure.

**Cost.** One small object for each `with` in a generator, and one callback for each start of such a generator.
