# "No write was made", of writes that were

- About: "no write was made", of writes that were
- State: fixed
- Commit: ebea7bf1

**Found by** an independent test of the Go client, by a model: under overload, 381 of 248,107 writes that failed with `ErrTurnedAway` were in the cache.

## Cause

A write is sent again after silence or a failure. The caller got the refusal of the last copy, which says nothing of the others. Only `OOM` was treated with care, and not for writes with a message's ID. All three clients had the mistake, also for `NOPERM`, `ERR`, `BADTOKEN`, `CLUSTERDOWN` and failed passwords.

Node.js and Python had a second way to it. They sent commands right behind `AUTH`. A server without users refuses an unknown user, and then runs what follows.

## Fix

A write is in doubt once any copy has ended in another way than a refusal, or is still out. Its error is then `TRYAGAIN`, or plain `BUSY` in place of `BUSY new sessions`, with the refusal in the text. A copy whose connection never opened does not count.

By itself, that would turn a plain `NOPERM` into `TRYAGAIN` whenever a stall of 2 ms had caused a second copy. So a refused write waits for its other copies, which may succeed or be refused too. It gives up on a silent one after 500 ms.

Commands wait for the answer to `AUTH`.

## Tests

The stories "an error denies a write only if no copy can have landed" and "a refused write waits for its other copy", and `test_nothing_follows_a_refused_password_to_a_server_without_users`.

## Cost

A write that is refused while its first server is paused takes 500 ms longer to fail. With a password, a new connection of Node.js or Python takes one more round trip.
