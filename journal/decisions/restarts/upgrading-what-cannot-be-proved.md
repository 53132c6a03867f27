# Upgrading what cannot be proved

- About: 4eca8de's killed journals, and its readers' tokens
- State: current
- Commit: 0f423780

## Killed, or without power

4eca8de kept its proof of a whole journal in shared memory. Without that, we took its journals for killed unless their files were older than the boot. Copying them or changing their owner defeated that check, and a loss of power then showed replaced values.

| option | outcome |
| --- | --- |
| Drop the exception. | The archive of a killed cluster then waits for an operator who can only give its values up. A cluster of one region would drop them unasked. Released data must open. |
| Let `--accept-loss` keep the values. | After a real loss of power, the operator's only command would give the wrong answer. |
| Wait, and let the operator say which it was. | Chosen: `serve --only-killed` keeps the values, and `recover` gives them up. Files that show a reboot overrule the flag. |

## Readers who got LOST after a clean stop

A whole journal is taken to show every time that tokens were given, so a later time means a restore. That holds because a watermark is journalled every 24 ms. 4eca8de wrote one only with each ceiling, every 400 ms. A region that only served reads had thus given out times past its journal's end.

Its journals now get the margin of those that may have lost their last times. With clients running until SIGTERM, the old code refused 26 tokens in its first upgrade, and the new code none in eight.
