# A stream that stood by after a pause

- About: reads refused at a crash, because an earlier pause had left only one stream between two regions
- State: fixed
- Test: `TestAPauseLeavesNoStreamStandingBy`, `TestNodeOutAtTheEndOfTheLongestLink`

**Found by** the fault suite. `TestNodeOutAtTheEndOfTheLongestLink` failed every run, with 6 to 9 refused reads, and writes hidden for 300 to 500 ms. `TestNodeOrZoneOut` failed about one run in five, and none of 18 after the fix. The bug was never released.

**Cause.** A replica [tells a late stream to stand by](../../decisions/repair/late-is-not-lost.md), for at least 2 s. A paused node's stream looked late too. So after two pauses, one stream of three was left. A crash then ended that one, and calling another back took a round trip between the regions.

| option | verdict |
| --- | --- |
| Wait for a second of lateness before taking from a peer at all. | A starved machine's counterpart fell 194 ms behind meanwhile. |
| **Take from the peer at once, but have the stream stand by only after a second of late deliveries.** | Chosen. A silence of over a second begins that count again. |
| The same, with a silence of half a second. | A machine whose queues jump to 900 ms looked silent, and got 6 to 8% of its entries twice for seconds. |

**Wrong guesses.** The first fix passed its story, and the fault test still failed 5 runs of 5. We then blamed the lateness that a paused node learns of its peers, and with that switched off the test failed 3 of 3. With no stream standing by it passed 6 of 6. A trace showed that the paused stream's silence had gone unseen, since we had judged it by a time that other messages renew too. It now goes by when the stream last offered anything new. The story does not show that part; the fault test does. Lateness now also ends after 250 ms of punctual reports, so that it cannot delay help after a crash; no test needed that.

**What is left,** by reasoning. A pause of just under a second can still count as lateness. And while a really starved machine's stream stands by, a crash that ends the other two costs that round trip.
