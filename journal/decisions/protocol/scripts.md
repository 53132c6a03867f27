# Scripts

- About: Lua under a limit of work, and the flaws of its compiler
- State: current
- Commit: 50ecb4db

Ten of 39 common Redis libraries stopped at `EVAL`. A script runs inside the decider, under the node's lock, so it needs hard limits of time and memory. Those must be counted, not timed, or a stalled machine would fail good scripts.

## The interpreter

| option | outcome |
| --- | --- |
| arnodel/golua, which has such limits | The module proxy did not serve it, so it was not tried. |
| Recognise well-known scripts | Each release of a library could break it. |
| gopher-lua as it comes | It is Lua 5.1, and asks its context before each instruction, which gives a count. But one instruction can take gigabytes: `s .. s`, or `t[6e7] = 1`. Its pattern matcher cannot be stopped. |
| **gopher-lua, with its syntax tree rewritten and our own libraries** | Chosen. |

Each operator whose cost depends on its operands becomes a call that pays first. One budget covers instructions, bytes and commands. The libraries had to be replaced in any case: gopher-lua's print numbers with 17 digits where Lua prints 14, change the case of Unicode, format by Go's rules, and cannot read `1e3`.

## How well work stands for time

The limit is 10 million units of about a nanosecond. Thirty runaway scripts, one for each way to be expensive, were stopped after these times on a busy machine (`BenchmarkRunaway`):

| script | ms | MB allocated |
| --- | --- | --- |
| an empty loop; a backtracking pattern | 8; 9 | 0.1 |
| a doubling string | 4 | 8 |
| commands on a full value | 14 | 31 |
| tables; sparse tables | 27; 27–51 | 17; 23 |
| caught overflows; tail calls | 57; 58 | 15; 29 |

So the estimate is right for computing, and up to six times low for some kinds of allocating. A rate limiter's script takes 12 µs.

## The wrong guess: that the compiler was right

Scripts were compared with Valkey 9.1: about 75 written for the purpose, and thousands drawn from a grammar. That, and reading the compiler once the first failed, showed flaws in gopher-lua 1.1.2 which give wrong values with no error. The rewriter avoids each:

| flaw | way round |
| --- | --- |
| `x = f(x)` overwrites other locals if `x` is the last parameter. A multiple assignment stores some values before it has read all. | Compute every value first. |
| Any error cuts closures off from the locals that they share, even under `pcall`. | Box those locals, if the script uses `pcall`. |
| A jump back to a jump goes astray, as in a loop that begins `if false`. | Begin each loop with a declaration. |
| `break` leaves an inner block's shared locals open. | Share a local of the loop itself. |
| `for k in next, t` does not pad its values. | Pass them through a call. |
| Arithmetic turns negative zero into zero, since the machine shares its small integers. So `1 / (z * -1)` was `inf`. | Call a function for each operator. Constants are still folded, as in Lua. |
| A field after exactly 50 elements overwrites them. | Refuse the script. |

The comparison also found a bug of ours: a command's arguments lay in a reused buffer, though one could become the key's value.

## Where scripts are kept

Each node keeps its own, and sends the whole text with each decision. Replicating `SCRIPT LOAD` would save about a kilobyte a call, but needs durable state for the cluster, and clients already handle `NOSCRIPT`. Compiling is not counted as work, since a cache would then change outcomes. The limit of 32 KiB bounds it instead.
