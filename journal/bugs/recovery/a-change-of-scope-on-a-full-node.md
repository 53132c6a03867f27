# A change of scope never ended on a full node

- About: a search for keys that never began
- State: fixed
- Commit: e47753bc
- Test: `TestAScopeChangesWhileValuesWaitOnDisk`

**Found by** the simulator: 95045894 with `-promised -scopes`, at e35964b4.

**How it showed.** Ten seconds after all faults had healed, a change of scope was still looking for keys. Behind the fence, the prefix would have got `TRYAGAIN` all the while.

**The cause.** A replica began its search only once none of its entries waited on disk. One that finds no room in memory stays there until some is freed.

**The fix.** The search reads those entries too, and their disk is kept until it has.

**The test.** `TestAScopeChangesWhileValuesWaitOnDisk`.

**The cost.** While a key's value or its delete waits on disk, the key counts as present. So during a backlog the command may refuse, where it used to wait.
