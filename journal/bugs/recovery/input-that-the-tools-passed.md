# Mistakes that the operator's tools passed

- About: prefixes with a star, and settings of another node
- State: fixed
- Commit: fc3caba1
- Test: `TestBadHomesAreRefused`, `TestTheCheckOfADirectoryKnowsWhoseItIs`

**Found by** an independent model testing operators' tools, on real processes.

## A prefix with a star

**How it showed.** `scope add 'eu:*' REGION` succeeded, and keys such as `eu:ada` went to every region.

**Cause.** The star was taken for a letter, though `user set` and `export --match` take that form. So it was by `home set`.

**Fix.** Both refuse a new prefix that has a star, and show the right form. One that is in use can still be changed or removed.

**Cost.** No new scope or home can name keys that begin with a real star.

**Test.** `TestBadHomesAreRefused`.

## A check that did not know whose directory it was

**How it showed.** `serve --check` passed a changed name, region or zone, and another node's directory. Each then stopped the node.

**Cause.** It did not read the cached map.

**Fix.** It reads that as a start does, with the same checks.

**Cost.** None.

**Test.** `TestTheCheckOfADirectoryKnowsWhoseItIs`.
