# A restart into an earlier release stopped every node

- About: a restart into an earlier release stopped every node
- State: fixed
- Commit: f7f814a9

**Found by** an independent model testing upgrades, on real processes.

**How it showed.** With the binary of 6069996 in place, `waypoint restart --together` passed its checks. Every node then exited with "malformed frame".

**Cause.** `--check` refuses a journal of a later format, but the format's number covered only the files' framing. It had stayed at 1 while each release added to what the batches hold.

**Fix.** The number now rises with each release whose batches the one before cannot replay, and is 2. Every earlier release refuses that, in `--check` and at a start, before it changes anything. In case the number is forgotten again, a node also refuses a successor whose peer protocol is older than its own oldest, even with `--together`.

**Cost.** None: going back did not work before either.

**Tests.** `test/membership/restart_test.go` for the refusal, and `test/upgrade` for the journals of format 1.
