# Celery's retries grew the token

- About: a token that each retry joined again
- State: fixed
- Commit: 7b1dc4b9

**Found by** an independent test of the middleware's fixes, by a model.

After 300 retries a task's token had 4,899 characters. A retry copies its message's headers, and [a given token is joined](a-given-token-was-replaced.md) to the session's, which already covered that one. Python cannot merge tokens by itself.

A task's own session now leaves out the given tokens that it began with. `test_retries_do_not_grow_the_token` shows it, and it costs nothing. A retry from inside another session, even a fork, still keeps both.

Of the HTTP transports, Python's put the given header back after each attempt, and Node's work on a copy, so neither grows as a request is sent again. Go's merges the two.
