# fill changed text that was not UTF-8

- About: text that `fill` changed
- State: fixed
- Commit: c0aab842
- Test: `TestEachLineIsARowOrANamedError`

Found by an independent test of backup and migration, by a model.

## How it showed

Rows from a LATIN1 database were cached with U+FFFD in their keys, and in any value that had an escape. The command exited 0.

## The cause

`encoding/json` replaces such bytes, and lone surrogates, without a word.

## The fix

Keys, groups and values go through one function. A string with no escape is kept byte for byte, as values already were. Any other is refused, with its line, if decoding would change it.

## Tests

New rows of `TestEachLineIsARowOrANamedError`.

## Cost

None.
