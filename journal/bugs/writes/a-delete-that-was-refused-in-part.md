# A `DEL` got `ERR` and deleted some keys

- About: `ERR` with some keys deleted
- State: fixed
- Commit: 7894bd8d
- Test: `TestADeleteThatGetsERRHasDeletedNothing`, `TestADeleteThatIsRefusedInPartSaysSo`

**Found by** a reading of the manual against the code, by a model.

**How it showed.** `DEL k R`, where `R` is a reserved key, got `ERR`, which promises that nothing was written. `k` was gone.

**Cause.** The keys are deleted side by side, and the reply was the first refusal. `BUSY ... nothing was written` could be given in the same way, and `ERR` could hide another key's timeout.

**Fix.** A reserved key refuses the command before any delete. If a replica refuses one key and another may have been deleted, the reply is `TIMEOUT`, which says so and gives the reason. Making the command one atomic write would refuse keys of different scopes, and let one shard that is out keep every other key's old value.

**Tests.** `TestADeleteThatGetsERRHasDeletedNothing` and `TestADeleteThatIsRefusedInPartSaysSo`.

**Cost.** None.

One atomic write was [tried later](../recovery/what-a-delete-counts.md), and taken out.
