# An export read another region than the one asked

- About: which region a transfer uses
- State: fixed
- Commit: c0aab842
- Test: `TestAnExportReadsTheRegionOfItsNode`

Found by an independent test of backup and migration, by a model.

## How it showed

`export --addr NODE` behind a cut wrote none of that region's 1,000 keys, and exited 0.

## The cause

With no `--region` it took the region that had joined first.

## The fix

`export`, `import` and `fill` take the region of the node at `--addr`, and `export` says which region it reads.

## Tests

`TestAnExportReadsTheRegionOfItsNode`.

## Cost

One more request. Scripts that relied on the first region must give `--region`.
