# Why the Go client is not a module of its own

- About: why the Go client shares the server's module, and what a user downloads
- State: open
- Commit: 5808f143

## The problem

A program that imports only `client` links three outside modules. Yet its `go mod tidy` downloaded 33, among them Raft and Prometheus, and listed them in its `go.sum`. The plan was to make modules of `internal/shared`, `client`, `wpgrpc` and `wpotel`.

Two documented commands had to keep working:

- `go install github.com/waypoint-cache/waypoint/cmd/waypoint@main`, from a git repository;
- `go mod edit -replace github.com/waypoint-cache/waypoint=CHECKOUT`, which is how programs got the client of cd69611.

## What was tried

Each was built with Go 1.26 in a scratch repository, reached through git's `insteadOf`, with a module cache of its own.

| option | `go install` from git | a program of cd69611 | modules that a user downloads |
| --- | --- | --- | --- |
| one module, as it was | works | builds | 33 |
| nested modules, joined by `replace` | refused: "contains one or more replace directives" | not tried | |
| nested modules, pinned by pseudo-version | works, but from old code | fails: the module "does not contain package …/client" | |
| one module, with the client's cluster tests in `test/goclient` (chosen) | works | builds | 3 |

**Pins build old code.** The server imports `internal/shared` and `client`, so its `go.mod` must name a commit of each, and a commit cannot name itself. A change to `internal/shared` was committed without a new pin. `go install` of that commit succeeded, printed that commit as its version, and lacked the change. A `go.work` would hide this from every test, since a checkout then uses its own files. `internal/shared` holds the token's format, so such a binary could be wrong. Each change there would need three commits in order (the change, the client's pin, the server's pins), and a rebase would orphan the pins.

**The released recipe breaks.** A `replace` covers one module, and Go leaves a folder with a `go.mod` out of the module around it. Users would need a further `replace` for each module, or a public repository.

## The wrong guess

The 33 did not come from the shared `go.mod`: Go fetches no module that provides no needed package. They came from the client's tests. `go mod tidy` also loads the tests of each imported package, and five files in `client` started real clusters, so they imported the whole server. With those tests in `test/goclient`, a user gets `xxhash`, `x/sync` and `x/sys`, and `httpsnoop` with `wphttp`. The linter holds the client and its tests to that list.

## What remains

Waypoint's `go.mod` still sets the least versions of the 60 or so modules that it names. A program that uses gRPC, pgx or go-redis is raised to Waypoint's version of it.

Only separate modules cure that. They need a public repository, an upgrade step for programs that use `replace`, and a release that tags `internal/shared`, then `client`, then the server, each pinning the one before. Installing from `main` would have to give way to installing from tags.
