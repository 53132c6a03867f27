# A file of keys with a byte order mark was ignored

- About: a removed user still logged in
- State: fixed
- Commit: 660acb9e
- Test: `TestKeysMayBeSavedWithAByteOrderMark`

**Found by** an independent model testing the operator's tools.

**How it showed.** `node-keys.json` was saved with a byte order mark. A running node called it damaged and kept its old keys, so a user who had been removed could still log in.

**Cause.** It was the one file for people that was not read by `textfile`.

**Fix.** It now is.

**Cost.** None.

**Test.** `TestKeysMayBeSavedWithAByteOrderMark`.
