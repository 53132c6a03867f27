# A message's write hid how far its past led

- About: a write that lost to its own past
- State: fixed
- Commit: 9d4ad8be
- Test: `TestAReaderOfAMessagesWriteWritesAboveItsPast`

**Found by** independent tests of the commands and of the Go client, by models.

**How it showed.** A session wrote a fare with an ID 200 ms ahead of the clock, as IDs may be, and then a flag with a message's ID. Another session read the flag and wrote the fare. That write was acknowledged, and lost for good to the one in its own past.

**Cause.** A reader takes on a record's version and its stamp, and one of them must be above every version in the record's past. A message's version is fixed, and so may be lower. Its stamp follows the clock, and so was lower too.

**Fix.** Such a write waits until the clock has passed its token, and its replica stamps it above that.

| option | verdict |
| --- | --- |
| Carry the time in the record, as a fill does | It changes the stored history, and would cost the write its own dot. |
| Raise the write's dependency on its region | Wrong for a far scope, and for a time that lies in an outage. |
| **Wait, and ask for a later stamp** | Chosen. |

**Tests.** `TestAReaderOfAMessagesWriteWritesAboveItsPast`. The simulator's random clients had used no message IDs. They now do, along with more IDs that lead.

**Cost.** A message's write waits for up to 300 ms if its session has met such an ID. A write's request has one more field.
