# A sweep of the simulator after the fixes

Ten of 299,660 new schedules of the promised faults failed. None gave a stale value or lost an acknowledged write. All are **open**, and none has a story yet. A seed replays only at its commit.

| commit | first seed | flags | schedules |
| --- | --- | --- | --- |
| e35964b4 | 95000000 | `-promised -scopes` | 49,925 |
| e35964b4 | 96000000 | `-promised` | 53,622 |
| 6289d933 | 97000000 | `-promised` | 196,113 |

| failure | seeds | what is known |
| --- | --- | --- |
| A value was called secure, though two machines could lose it with their power. | 97139984 | untraced |
| A change of scope had not ended after 10 s. | 95045894 | untraced |
| needless `LOST` | 95000600, 95026390 | untraced |
| `STALE` for a message, with no later write that the oracle knows | 96023306, 97138599, 97201213 | The first is a redelivery that only fills had followed. |
| needless `STALE` for a bulk fill | 95037089 | An earlier seed of this kind had a TTL that ended after the row was read, which the oracle does not allow for. |
| a needless miss of a filled row | 96014241 | It seems that another region's expiry of the absent key cancelled the fill. |
| needless `TRYAGAIN` in an outage | 95009395 | untraced |
