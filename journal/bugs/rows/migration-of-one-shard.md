# A migration read one server of a cluster

- About: a cluster that passed for one server
- State: fixed
- Commit: c0aab842
- Test: `TestAClusterThatHidesItsServersIsRefused`

Found by an independent test of backup and migration, by a model.

## How it showed

`import --from` copied 999 of 3,000 keys and exited 0, when the source's user could not run `CLUSTER SLOTS`.

## The cause

The library takes any refusal that mentions `CLUSTER` for a lone server.

## The fix

A server whose `INFO` says that it is part of a cluster is refused unless the cluster is being walked. `export --from` shares the check.

## Tests

`TestAClusterThatHidesItsServersIsRefused`.

## Cost

None.
