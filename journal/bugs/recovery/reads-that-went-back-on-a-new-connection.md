# Reads that went back on a new connection

- About: why a connection that cannot write stays open
- State: fixed
- Commit: 90774efb
- Test: `TestAPlainConnectionWritesOnAfterAFarWriteToAPartedScope`

**Found by** an independent test of [the fix for far callers](far-callers-that-could-write-nothing.md), by a model. That fix caused it.

**How it showed.** A scope's two regions were cut from each other. One connection in us-west wrote `cart:1` and then `us:priced`. In us-east, go-redis with its defaults read the second write and then the old `cart:1`, with no error. With redis-py, a key went from new to old after a refused `SET`.

**The cause.** A plain connection whose past had been beyond the floor for a second was closed after its next refusal, so that a pool would replace it with one that could write. But a new connection has no past. Stock clients reconnect without a word, and some resend a read that got `TRYAGAIN`.

**The fix.** The closing is undone. Closing only after a refused write would not do: the caller sees that refusal, but not that its session has ended, and its next read can go back.

**The test.** `TestAPlainConnectionWritesOnAfterAFarWriteToAPartedScope` fails if the connection ends. That its writes are refused is the failure which it expects.

**The cost.** Such a connection's writes get `TIMEOUT` until the cut heals or its owner replaces it. No format changes.
