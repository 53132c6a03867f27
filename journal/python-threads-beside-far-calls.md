# Python threads beside far calls

`TestFarCallsHoldUpNoOtherSession` allows local reads 16 ms while 40 threads call a far region, and Python's threads have missed that on busy hosts. On three cores, three runs gave 2.2, 3.0 and 2.5 ms.

A profile of one read is flat, at 236 µs of CPU in all. A like load without the test's output keeps 0.54 to 0.68 of a core busy, and Python runs one thread at a time. So a much slower host would make reads queue. Each far call wakes five times: for two PINGs, their answers, and its reply.

| change | share of a core, in three alternating runs | without it |
| --- | --- | --- |
| Put off the first PING on `+LATER`. | 0.62, 0.61, 0.65 | 0.64, 0.61, 0.67 |
| Use `select.poll` in place of `selectors`. | 0.46, 0.62, 0.61 | 0.54, 0.57, 0.62 |
| Send the second PING after 70 ms instead of 40. | 0.53, 0.52, 0.54 | 0.67, 0.61, 0.68 |

The first was a wrong guess: a server says `+LATER` only as that PING passes. The second is within the noise. The third helps only round trips near this test's 65 ms, and notices a paused server later. None made the local reads clearly faster, and none was kept. Sharing one connection between threads would also share the PINGs; that is untried.
