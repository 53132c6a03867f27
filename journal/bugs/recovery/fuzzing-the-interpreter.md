# Work that random scripts did not pay for

- About: work that scripts did not count
- State: fixed
- Commit: dc6dbc6f
- Test: `TestRandomScriptsPayForWhatTheyUse`, `TestEmptyPlacesAreCounted`, `TestErrorsCostNothingForTheCallsBelowThem`

**Found by** a fuzz test, written for this. It repeats one statement on costly operands until the script's work is used up. It takes its functions from the machine's own globals, and its commands from their table, so a new one is tried too. CI judges the bytes allocated, and `-longest` also judges time.

**How it showed.** Scripts that should stop after about 10 ms held their node for up to 700 ms.

| cause | fix |
| --- | --- |
| Only gaps that an assignment made were counted. A constructor such as `{unpack({}, 1, 7000)}` leaves gaps too, and `#`, `next` and `unpack` step over them each time. | Those pay for the places that they really step over. The array's size is read by reflection, since the machine does not tell it. |
| Each caught error made a traceback, with a line for every call on the stack. Under 15,000 tail calls a script allocated 169 MB. | No traceback is made, since no script can see one. Where the machine still makes one, as for `pcall(nil)`, that costs ten times as much. |

**Cost.** A script can catch about 18 calls of something that is no function, where it could catch 200.

**What is left.** Operands come from a list, so a costly kind of value that is not in it goes untried.

**Tests.** `TestRandomScriptsPayForWhatTheyUse`, `TestEmptyPlacesAreCounted` and `TestErrorsCostNothingForTheCallsBelowThem`.
