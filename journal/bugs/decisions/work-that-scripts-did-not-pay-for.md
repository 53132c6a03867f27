# Work and memory that scripts did not pay for

- About: a short script froze nodes, and compiled ones filled memory
- State: fixed
- Commit: 7b8b382a
- Test: `TestWhatTakesLongIsCounted`, `TestATransactionPaysToCompileItsScripts`, `TestCompiledScriptsKeepWithinTheirCache`

**Found by** an independent model testing the server's commands. The rows marked * were found by reading, while mending the others.

**How it showed.** A script of 90 bytes froze two of three nodes for 12 s. Half a megabyte of `SCRIPT LOAD` took a node with a limit of 64 MiB to 540 MiB, and so did idle transactions.

| cause | fix |
| --- | --- |
| A command that met another type was tried on a new runner, whose work was dropped. | The trial's work is kept. |
| `PUT` paid only for a value that passed its check, and the check trusted the value's own count of entries. | It pays first. The check is one pass over the bytes. |
| A pattern's estimate counted its stars, but the regular expression's time grew with all that followed one. | A matcher with one bit for each step replaces the regular expression. The worst pattern takes 24 ms on a full value, where it took 11 s. Charging the expression's true cost was the other option, but would have refused `*name*` on a large hash. |
| `assert`, and `return 1, f()`*, handed on 8,000 values for the price of one. | Every instruction pays for the length of the list in hand. |
| * Reading a decimal of 5,000 digits takes 100 µs, and a score next to zero 25 µs. | Both are counted. One `ZADD` takes about 300 such scores. |
| * A transaction could compile sixty large scripts, and so could a batch. | A transaction pays for each different script after its first. A batch counts what it really compiles. |
| The cache counted a program by its text, and the compiler leaves 13 KB of room in each function. | The room is freed, and the rest is counted. |
| A transaction was judged trivial without its script's arguments. | They count. |

**Cost.** A node keeps fewer compiled scripts: 2 to 4 MiB of programs, not of text. One that it has dropped is compiled again, unseen by its caller.

**What is left.** One command is never interrupted, so the worst pattern or `PUT` still takes some tens of milliseconds. [A fuzz test](../recovery/fuzzing-the-interpreter.md) later found more such work.

**Tests.** `TestWhatTakesLongIsCounted`, `TestATransactionPaysToCompileItsScripts`, `TestCompiledScriptsKeepWithinTheirCache`, `TestPatternsMatchAsPathsDo` and `TestAQueuedScriptCountsAsHeld`.
