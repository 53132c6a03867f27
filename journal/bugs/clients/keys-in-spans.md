# Spans named keys

- About: errors that quoted keys
- State: fixed
- Commit: 1a4a5b49
- Test: `TestSpanGivesAnErrorWithoutItsText`, `TestRefusedKeyIsNamedInNoWarningOrFailure`

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

A span's status was the error's whole text, and that of `NOPERM` quotes the key. A user that may only read meets it at every miss of a read-through. In all three clients the status is now the error's code, which Go gives as `Call.Failure`. The warning of fallbacks, which logged the same text, gives only the code for `NOPERM`. The error that the caller gets still names the key.

`TestSpanGivesAnErrorWithoutItsText`, `TestRefusedKeyIsNamedInNoWarningOrFailure` and the tests of spans in Node.js and Python show it. A span no longer says which region a `TRYAGAIN` waited for.
