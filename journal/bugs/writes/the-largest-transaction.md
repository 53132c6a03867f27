# A transaction of the largest size spoiled its node's journal

- About: a record that outgrew its limit and spoiled a journal
- State: fixed
- Commit: e1becd2e
- Test: `TestTheLargestTransactionIsKeptAfterAStall`

**The bug.** An atomic write is accepted if its commit record has at most 4 MiB. A late one is then dated by its arrival, and its TTLs, which count from that date, grow. A TTL of 1,048 ms needs one more byte after 0.6 ms. The record was encoded again after the check, and every reader refused it: peers dropped the link, and the node could not replay its journal. A retry did the same to a second node.

| option | verdict |
| --- | --- |
| Check the size again after dating. | The same transaction would pass or fail by how long it had waited, and spoiled journals would stay shut. |
| Accept less, to leave room. | Transactions that the release takes would be refused, and those journals would stay shut. |
| Let a record be larger than a value, by the most that dating can add. | Chosen. That is 10 bytes for each of 4,096 keys, or 1%. The formats are unchanged, and spoiled journals open. |

The writer now also stops before it encodes a record that a reader would refuse. A crash costs a restart, where a bad journal costs the node.

`TestTheLargestTransactionIsKeptAfterAStall` fails without the fix, with "bad journal: malformed frame".
