# Celery's soft time limit sent a retry with an old token

- About: a Celery retry with an old token
- State: fixed
- Commit: 5a84ef24

**Found by** an independent model testing the Python client.

**How it showed.** A task wrote a key and called `retry`. Its soft time limit came while the message waited for a stamp. The retry ran in another region, and read the old value.

**Cause.** Celery logs what a signal's handler raises, and sends the message anyway. The handler wrote the token last, so the message kept the one that it had copied.

**Fix.** The token goes in first, which needs no server, and again once the stamp has come. Such a message leaves with no stamp, so a `MessageId` from it gets `BADID`.

**What is left.** Celery still swallows the limit's exception, as it does in any signal's handler. One that comes in the microseconds before the token is written has the old effect. No test can place it there.

**Test.** `test_soft_time_limit_that_comes_during_a_send_drops_no_token`.
