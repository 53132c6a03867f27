# A generator closed in a loop

- About: a `finally` in its closer's session
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: 6df116be

**Found by** an independent test of the Python client, by a model. It is open.

**How it showed.** A generator with a session of its own was begun by `asyncio.to_thread`, and closed by an async generator that had another. Its `finally` read in that one's, and was stale in 20 of 20 tries. Python 3.11 does not have it.

**The cause**, by reading. `close` begins no turn. And a scope that was entered outside the present loop is taken for that of a generator which runs the loop.

**No fix was built.** One could ask whether the generator's frame lies above that of the running task. But the last fixes to this search broke three other cases, and there was no time to have another tested.

**The test** is `test_generator_that_began_in_a_thread_keeps_its_session_as_another_closes_it`, which is expected to fail.
