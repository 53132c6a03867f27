# Requests that inherit a context

- About: a leak in the ASGI middleware
- State: fixed
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** Under uvicorn, on one connection with bodies of 100 KB, a request's CPU grew from 0.6 ms to 18 ms in 2,000 requests, and each left 9 KB behind.

**Cause.** uvicorn resumes reading inside a request, so the next inherits its context. The hooks for background tasks, and the stack of scopes, kept every earlier request.

**Fix.** A request empties its hook as it ends, and a new scope cuts the chain behind an ended one. The CPU now stays at 0.7 to 1.0 ms, and the memory at 47 MiB.

**Test.** `test_requests_that_inherit_each_others_contexts_do_not_pile_up`.

**Cost.** None.
