# Calls that outlasted their timeout

- About: calls that outlasted their timeout
- State: fixed
- Commit: 593c34ac

**Found by** an independent test of the Node.js and Python clients, by a model.

| what showed | cause | fix |
| --- | --- | --- |
| 10,000 parallel writes of one session took 36 s in Node.js, and 3,000 took 22 s in Python. | Each reply adds a token. They were merged 64 at a time, and every call woke after each round, or sent the same merge itself. | One merge at a time takes all the tokens, 512 to a command. A call waits for one that began after it came, and no longer. The same writes took 1.6 and 1.2 s. |
| With nine tokens and a silent cache, a call took 10 s, and each HTTP hop 5 s. | The merges before and after a call had timeouts of their own. | They share the call's deadline. A hop gives a merge 300 ms, unless the token is too long for a header. |
| A silent name server held Python's `Client` for 10 s. | It called `getaddrinfo` in the caller's thread. | A thread looks the name up, while the connection counts as dialling. Later dials use the last answer meanwhile, unless the server has failed and the name server is not known to be slow. |

Looking for the same mistake found it in a write that asks the time after a suspension, in Go and Node.js, and in the rounds of Go's `MGet`. Each now has one deadline.

Letting a finished call leave without waiting for the merge would be quicker, but the response could then leave with thousands of tokens. In Python, a turn to merge lapses after 300 ms, since an exception may keep its holder from ending it.

## Tests

`clients/python/tests/test_deadlines.py`, `client/timeout_test.go`, and the last tests of `client.test.ts` on parallel calls and merges.

## Cost

Go reads the clock once more for each call. Python's `Client` starts a thread for each dial by name. It takes a first lookup that is slower than a dial for silence, as the other clients do.
