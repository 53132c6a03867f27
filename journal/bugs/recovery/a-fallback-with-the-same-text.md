# A second fallback had the same text as the first

- About: three ways to forget a second fallback
- State: fixed
- Commit: 76c9ab4e
- Test: `TestACalleesReplyGivesATimeOnlyToTheFallbackThatItWasSent`

**Found by** independent models testing the clients.

A fallback to the database has no time until a server sees the token, so a second one for the same key changes nothing in that token. Three places took "the same text" for "nothing new". Each let a session get an older row after a newer one.

| how it showed | cause | fix |
| --- | --- | --- |
| A stream's receiver got an older row than the stream had shown. | The header had such a fallback, and a callee of the sender fell back again. The receiver had long given the first one a time. | The receiver joins that fallback to its session again with each read, as it does the marks. |
| A Node.js session forgot its second fallback. | The reply of a slow callee replaced the tokens that its request had. | A fallback with no time is kept if one has come since the request left, and that was over 5 s ago. Python never drops it, but always has a client. |
| A browser forgot its second fallback within seconds. | Its cookie was not set again, and ended 60 s after the first. | Every response sets such a cookie again. |

**Not chosen** for streams: to date the fallback by the sender's clock as the header leaves. Node.js and Python would have to rewrite tokens, and a callee that answered 30 s later would end a sound stream.

**Cost.** While such a stream is read, its receiver loads those keys from the primary. If it has also made a cache call and then begun a stream of its own, that one ends 30 s later, as after any fallback.

At first Node.js always kept it. An independent model showed that a gateway with no client then renewed a browser's cookie for ever, so that its keys were loaded at every request. It did so too when one of two parallel callees only echoed the fallback, hence the 5 s; servers have 30 s of room.

A Go gateway had always done so, since `MergeReply` does not know when its request left. But the request left after the session gained its first fallback. So if the session gained its last within 5 s of that, the time in the reply stands for them all, and Go now takes it. A session with several clusters, or with tokens from across restarts, still keeps the fallback until its own next call.

**Tests.** The conformance stories about a fallback that has no time, in `unanswered_test.go`, `TestACalleesReplyGivesATimeOnlyToTheFallbackThatItWasSent`, and the last cases of `outgoing.test.ts`.
