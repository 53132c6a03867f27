# Parts, layers and tunables

- About: splitting large types, and where the constants are
- State: open
- Commit: aafb5eb7

## The problem

`Node` had 248 methods, and any of them could touch any field. Constants were spread over the files that used them, 35 of them in `node` alone, so a timeout that was also a safety margin looked like any other. Behaviour and speed had to stay as they were.

## Splitting Node

| option | verdict |
| --- | --- |
| a package for each part | No. They share `Op`, `peer` and `Env`, so most fields would be exported. |
| parts that are handed the whole `Node` | No. The names would change, and nothing would be hidden. |
| one chain of embedded structs | No pointers to follow, but memory would see routing, or the other way round. |
| parts that point to the parts they use (chosen) | The compiler refuses a call upwards, and a part's first lines say what it can touch. |

Only receivers changed, with one exception. News of the cut used to begin the writes that waited for it, and now tells its caller to. Other calls upwards went by giving some forty methods to another part than the rest of their file.

One cycle remains outside the compiler's sight: a replica's `Reply` can finish a call from inside the replica's method. Queueing replies would change the order of messages, so it is left.

The simulator's digest of 1,000 schedules is the same before and after. Two regions of six nodes on six cores, at 200,000 operations a second, built without a profile, four runs of each in turn:

| | operations per CPU-second | booking p99 |
| --- | --- | --- |
| before | 36,520 to 37,110 | 35.1 to 38.1 ms |
| after | 36,260 to 37,520 | 32.3 to 40.2 ms |

`default.pgo` names functions, and lines within them. So a move or a rename silently loses its help, until `scripts/profile` is run again.

## The server's connection

`conn` had 158 methods, and was split the same way: `pipeline` (45) orders replies, `plainSession` (55) runs Redis's commands, and `conn` (58) reads and dispatches. No body changed. This split was not timed.

A command was a row of the table, and perhaps a name in three other lists. The row now holds its name, its rule for users and its reader for `MULTI`. Rows have no field names, so one that gives no rule does not compile.

## Tunables

Each large package has a `tunables.go`. Numbers that define a format stay beside their encoders. A relation is a constant such as `uint64(replica.MaxLead - idLead)`, which does not compile if it is negative. A test would do the same, but further from the numbers.

Sorting them showed one timeout that is still a safety margin too: a replica's `silence`. It decides when a peer counts as out, and also how a group's uptime is recorded.

## Size

The aim was under 44,500 lines in `internal/`, without tests and the laboratory. It was missed: there were 50,900, and new features have since made that 55,900. `deadcode` finds no function of the product that nothing reaches. A search for repeated runs of four lines finds imports, and pairs of wire messages with the same fields. A later search by types, for fields that are never read or never set, and for exported names that nothing uses, found one function of one line. Comments and blank lines are a fifth of the total. So only removing a mechanism removes lines, and the largest is recovery.
