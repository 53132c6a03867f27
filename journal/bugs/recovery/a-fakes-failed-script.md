# A fake undid a failed script's writes

- About: fakes that undid a failed script's writes
- State: fixed
- Commit: 76c9ab4e
- Test: `TestScriptsEarlierWritesStandAfterItsError`

**Found by** a reading of the code, by a model.

A server keeps the earlier writes of a script that fails by its own error, as Redis does. All three fakes dropped them, so a test could pass for a script that leaves half its work behind. They now keep them, and give the error as the script's reply.

**Tests.** `TestScriptsEarlierWritesStandAfterItsError`, and its like in `fake.test.ts` and `test_fake.py`. It costs nothing.
