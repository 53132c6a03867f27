# A generator took its caller's session

- About: a nested `with` in a Python generator
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: bfdf01d9

**Found by** an independent test of the clients, by a model.

**How it showed.** A Python generator had one `with session:` inside another, and was resumed in another session than the one that started it. Its caller was then in the generator's session, and missed its own write, 10 times of 10.

**Cause.** The inner scope was put on [the generator's](../../decisions/clients/sessions-in-generators.md), whose stack is from when the generator began. That stack took the place of the present caller's.

**Fix.** If the caller has changed, the inner scope goes on a copy of the generator's, on the present stack. The copy ends with its original. Without it, a task that the generator starts next would lose the generator's session. Of 8,000 random programs, 1,861 lost a session before, and none does now, on Python 3.12 and 3.14.

An independent test of that, by a model, found that a generator which read such a one then got its caller's session: the search for its own scope met only the copy. A running generator's scope now yields only to one that was entered within it.

The same test found that each change of thread made another copy, of which only one ended. All do now. It also mended a plain function that lost its session while it read such a generator. Of 500 random programs with nested generators that several threads resume in one context, 3 still get a wrong session; none did before the first fix. They have not been reduced to a test.

**Tests.** `test_generators_inner_with_leaves_a_later_caller_its_session`, and the three after it.

**Cost.** A `with` inside a generator's walks the two stacks.
