# Receipts kept whole replies, without limit

- About: calls that changed nothing filled memory and disks
- State: fixed, but for short replies
- Commit: 7be89f21
- Test: `TestReceiptsOfOneValueShareItsReply`, `TestAReceiptThatSharesAReplyGivesItForAsLongAsItsIDIsGood`, `TestLongRepliesLeaveRoomForOtherCallers`

**Found by** independent models testing decisions and storage.

**How it showed.** A thousand `GetOrSet` calls that changed nothing, on one value of 100 KB, evicted every other key from nodes of 64 MiB. `GETEX` of 3 MB of decided values filled disks of the documented size, until nodes exited.

**Cause.** A receipt holds its call's reply for a minute, so that a resend gets the same one. Nothing limited that. A full shard still makes changes of TTL, so even `OOM` did not stop `GETEX`.

| option | outcome |
| --- | --- |
| No receipt for a call that changed nothing. | Its resend could be decided otherwise, and take a job. |
| Only a budget. | Right, but a hot `GetOrSet` would use it up in seconds. |
| Short lives for plain calls' receipts. | No help for calls with an ID. |
| A reserved key for each long reply, named by its digest. | One copy, but a new kind of key, with a life to renew. Not built. |
| **A receipt refers to a recent one with the same reply, and a budget limits the rest.** | No new key. A value that is asked for all the time is kept about three times. |

**Fix.** A reply of 128 bytes or more is long. Within one decider's turn and 30 s, its repeats are references, and its own receipt lives 30 s longer. A node's long replies may take 8% of its limit, or half of the room that data leaves if that is more. Past that, a decision with a new long reply gets `BUSY` and changes nothing. Short replies are never refused, so a hold can always be released.

**A wrong guess.** The first run of `GETEX` shared nothing, since its decision also returned the old deadline. It now leaves that out.

**Cost.** Decisions with many different long replies, such as `LPOP` of large jobs, can now get `BUSY` where they used to take up to all of the memory. A long reply is hashed, and kept for 90 s. Receipts gain a new form, and the old ones read as before.

**What is left.** The budget [broke a promise](../recovery/long-replies-on-a-full-shard.md), and short replies [had none](../recovery/a-counter-that-filled-its-shard.md). Each region limits only its own decisions' replies, and also stores those of other homes.

**Tests.** `TestReceiptsOfOneValueShareItsReply`, `TestAReceiptThatSharesAReplyGivesItForAsLongAsItsIDIsGood` and `TestLongRepliesLeaveRoomForOtherCallers`.
