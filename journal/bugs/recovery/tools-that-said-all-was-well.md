# Status and `restart` said that all was well

- About: a closed region, a skipped node and colliding ports
- State: fixed
- Commit: 5372126f
- Test: `TestProblemsNameTheirCause`, `TestRestartLeavesNoNodeOutUnsaid`, `TestTheCheckFindsAPortThatIsGivenTwice`

Found by independent tests of the operator's tools, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| After an interrupted `region retire`, `status --check` passed while the region refused everyone. | Status did not look at the closing. | A `!!` line names the two commands that end it. |
| `restart NODE` exited with 0 and left the node as it was, if that was paused for a moment. | A silent node was skipped. | It waits 10 s for silent nodes, restarts the rest, and fails with their names. A named node outside `--region` was dropped in the same way, and is now refused. |
| `restart` stopped a node whose new settings gave two listeners one port, and it stayed down. | The check compared addresses as text. | `serve --check` compares them as resolved, and a wildcard collides with every host. |

The tests are `TestProblemsNameTheirCause`, `TestRestartLeavesNoNodeOutUnsaid` and `TestTheCheckFindsAPortThatIsGivenTwice`.

The cost is that `restart` of a whole cluster exits with 1 while it has a dead node that nobody has drained.
