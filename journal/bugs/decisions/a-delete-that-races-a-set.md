# A delete that races a set

- About: a plain `DEL` got `TIMEOUT` with no fault when a `SET` of its key overtook it; erasures in the receipts
- State: fixed
- Test: `TestHomesCountAValueOnceThatASetReplaces`, `TestHomesCountADeleteThatHasYielded`, `TestHomesCountNoValueThatStays`

**Found by** [a sweep](../recovery/seeds-after-homes-and-the-feed.md#a-delete-that-races-a-set), in which it was half of the failing seeds. It came with counted deletes, after a58caa59.

## Cause

A plain `DEL` reads its key, takes a version above it, and goes to the decider to be counted. A `SET` does not pass the decider, and may come between the two with a higher version. The decider could raise the delete above that set for only 10 ms, since its client might then have given up and made that set itself. Later, or if the set's ID led the clock, it refused.

## Options

| option | verdict |
| --- | --- |
| Rise at any time. | It undoes the write of a client that has given up. |
| Rise if the set's version is within the 10 ms, however late the batch. | Safe, but it leaves the refusal on every busy node. |
| Answer 0, or answer what the first round saw. | The first says that a key had no value when it always had one. With the second, two deletes count one value. |
| Remember counted values in the decider's memory. | A late delete and a change of decider have the same cause, a slow replica. So the memory would be gone when it is needed. |
| **Put the delete before the set, and list erasures in the receipts.** | Chosen. |

## The rule

A delete never rises. If the decider finds a value above it, the delete counts as made before that value, and writes nothing. It answers 1 if its first round saw a value, and no **erasure** of the key has a higher version than that value. A batch records an erasure, the key's hash and a version, for each value that it counts or that a decision deletes. Erasures are part of the receipts, so every replica indexes them, and they pass to the next decider and the next home.

Each answer has a place in the key's order. If the first round saw nothing, that is the place. If there is such an erasure, the first round missed it, so it lies within the call, and the delete comes just after it. Otherwise only blind writes and decisions that kept a value have come since, and the delete comes just before the first blind one.

The first round now asks for the outline of the record that it shows. The key's highest version would not do: it may lie above an erasure that the read could not yet see.

## A delete that has yielded

A delete that waited in a stall, and then finds a write from its wait, yields: it waits for the key to be written once more, and lies just below that. It did not go to the decider, so it was refused if that later write was a delete or a decision, which might have taken the same value. Under the stalls described below, 8 of 84,000 and 7 of 158,000 `DEL`s of 20 keys got `TIMEOUT`, where a58caa59 had none of 98,000.

Such a delete is just one that a write has overtaken. So it now goes to the decider too, and that refusal is gone: none of 217,000.

## Cost and checks

An erasure takes about 27 bytes in the receipts and 40 in the index, for a minute. Both count towards the receipts' share of memory.

The new story races three deletes, a `GETDEL` and a set, with and without a decider that pauses. It allows no error, and demands exactly one taker. It catches three deliberate flaws: no look at erasures, a look at only the batch's own, and none for decisions. `TestHomesCountNoValueThatStays` no longer excuses `TRYAGAIN`.

## The plain sets that got `TIMEOUT`

An older report had 2 of 235,000 plain `SET`s refused for another write of their key, on busy cores, with no known cause. To find one, 24 connections sent `SET` and `GET` to three nodes for 20 s, while a node was stopped for 15 to 50 ms five times a second. Each clash was logged with its reason.

| the load began | keys | `SET`s | clashes |
| --- | --- | --- | --- |
| 0.5 s after the start | 200 | 69,000 | 2, both while the node's clock was in doubt |
| 4 s after it | 50 | 264,000 | 0 |

A node gives no bound on its region's clocks for 1.5 s after it has agreed on the time. A write that waits in a stall meanwhile cannot be dated by its arrival, so it must yield to another write of its key, or be refused. That is the known rule, and it was left: a joining node could bound those clocks sooner, but at a founding they have yet to converge. The older run was not kept, so that this was its cause is inferred.
