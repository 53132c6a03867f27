# No backup with `plain-clients`

- About: no backup of a cluster with `plain-clients`
- State: fixed
- Commit: b569be86
- Test: `TestAClusterWithPlainClientsCanBeExported`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `keys` and `plain-clients`, `import` and `fill` failed at once in a TLS handshake, and `export` after a minute.

**Cause.** Given keys, they always used TLS on the client ports.

**Fix.** A node's report says that it takes plain clients. The tools leave TLS out if every node of the region that answers says so. Reports come over TLS, so nobody else can talk a tool into sending its password in the clear, as falling back after a failed handshake would allow.

**Test.** `TestAClusterWithPlainClientsCanBeExported`.

**Cost.** With keys, each tool first asks the region's nodes, and waits 1.5 s for one that is silent.
