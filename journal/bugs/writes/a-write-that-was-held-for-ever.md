# A write that was held for ever

- About: a write that got no answer while its shard lacked room
- State: fixed
- Commit: 76525a96
- Test: `TestAWriteThatIsHeldAgainAndAgainIsRefused`

## How it was found

Two simulated schedules failed with "slow read": an `EXPIRE` took 2.9 s in seed 33011921, and 4.5 s in seed 12977 of `-decisions`, both at 059b89e3. In each, two replicas of a group were destroyed while memory was short.

## The cause

We first suspected the `EXPIRE`'s own loop, which reads its key again. But the call was in one round of writing throughout. Any write could hang in this way. The simulator happens to time only reads and `EXPIRE`s.

A replica that lacks room holds a write for 500 ms, and tells the gateway, which moves the deadline. It then refuses the write. That refusal is final only if no other copy is out, since it says that nothing was written. Here a copy had gone to a node that died. So the gateway went round the replicas again, the survivor held the write again, and the deadline moved again, until the group was back.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Give no more time after a replica's refusal | A write whose link breaks, or whose replica gives up on its disk, is sent again without that refusal. |
| Give no more time once every replica has been asked | That can happen in a few milliseconds, while a slow disk would still confirm the write. |
| Renew a hold only in the write's first 2 s | Chosen. It leaves time for two replicas' disks, at 1 s each. A first hold always counts. |

The write then gets `TRYAGAIN`, which says that it may have taken effect.

## Tests

`TestAWriteThatIsHeldAgainAndAgainIsRefused` gets no answer in 3 s without the fix. Both seeds pass with it alone laid over 059b89e3.
