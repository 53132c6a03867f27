# A prefix that was changed into another

- About: a prefix that was changed into another
- State: fixed
- Commit: 3d6fbdf7
- Test: `TestTextThatIsNotUTF8IsRefused`

Found by an independent test of the guards, by a model.

`waypoint scope add $'caf\xe9:' us-east` exited with 0, for the prefix `caf\ufffd:`, so the keys that were meant were kept everywhere. `user set` granted another prefix in the same way.

Both check their prefix, but the parser of flags passes each value through JSON first, which replaces bytes that are not UTF-8. So the program now refuses such an argument, or such a `WAYPOINT_` variable, before it parses any. That covers paths too, which were changed alike.

`TestTextThatIsNotUTF8IsRefused` shows it. It costs nothing that worked before.
