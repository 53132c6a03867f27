# Python threads beside far calls

- About: a profile, and three trials that were not kept
- State: open
- Commit: 3f736d82
- Test: `TestFarCallsHoldUpNoOtherSession`

`TestFarCallsHoldUpNoOtherSession` allows local reads 16 ms while 40 threads call a far region, and Python's threads have missed that on busy hosts. On three cores, three runs gave 2.2, 3.0 and 2.5 ms.

A profile of one read is flat, at 236 µs of CPU in all. A like load without the test's output keeps 0.54 to 0.68 of a core busy, and Python runs one thread at a time. So a much slower host would make reads queue. Each far call wakes five times: for two PINGs, their answers, and its reply.

| change | share of a core, in three alternating runs | without it |
| --- | --- | --- |
| Put off the first PING on `+LATER`. | 0.62, 0.61, 0.65 | 0.64, 0.61, 0.67 |
| Use `select.poll` in place of `selectors`. | 0.46, 0.62, 0.61 | 0.54, 0.57, 0.62 |
| Send the second PING after 70 ms instead of 40. | 0.53, 0.52, 0.54 | 0.67, 0.61, 0.68 |

The first was a wrong guess: a server says `+LATER` only as that PING passes. The second is within the noise. The third helps only round trips near this test's 65 ms, and notices a paused server later. None made the local reads clearly faster, and none was kept. Sharing one connection between threads would also share the PINGs; that is untried.

## No PING until the reply is overdue

The test then failed in two runs of CI. We suspected the commits since 6069996, but that release is as slow. The trials above had run on a calm machine, where nothing shows. While the host takes a third of the processors' time, a sleeping core can take milliseconds to wake, and each hand-over of the interpreter's lock may need one.

This is the test's load on four cores with 34 to 44% of steal, in six alternating runs. Each cell is the time within which three in four calls ended.

| client | local reads, limit 16 ms | far reads, limit 97 ms |
| --- | --- | --- |
| 6069996 | 13 to 20 ms | 85 to 96 ms |
| before | 13 to 17 ms | 85 to 96 ms |
| **no PING until the reply is overdue** | 7 to 11 ms | 83 to 91 ms |
| no PING at all, as a floor | 6 to 8 ms | 78 to 84 ms |

The client remembers each command and key whose last two calls took over 30 ms. The next such call gets its first PING 5 ms after the shorter of those times, and after 75 ms at the latest. So if the guess is wrong and the connection is dead, the call still loses under 100 ms. A key's first two calls gain nothing. Learning the scopes' prefixes from a server would cover those too, and needs a new command.

Three other trials, at 42 to 54% of steal, where local reads took 21 to 32 ms:

| change | local reads | verdict |
| --- | --- | --- |
| Leave out only the second PING. | 17 to 30 ms | Too little. |
| Call `send` and `recv` through `ctypes`, keeping the interpreter's lock. | 16 to 33 ms | Too little, and it would not serve TLS. |
| Both | 14 to 16 ms | The floor was 10 to 13 ms. |

Holding the process to two cores in place of eight took local reads from 44–115 ms to 9–20 ms, at 50 to 61% of steal, since its threads then wake on cores that are already running. That is for an application to choose, and the test does not.
