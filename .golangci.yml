version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    # Imports run only towards the top of CONTRIBUTING.md's table of folders. Each rule
    # is named for a folder, and lists those that may not import it. Tests are exempt.
    depguard:
      rules:
        storage:
          files: ["${base-path}/internal/shared/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/storage]
        auth:
          files: ["${base-path}/internal/{shared,storage}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/auth]
        protocol:
          files: ["${base-path}/internal/{shared,storage,auth}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/protocol]
        # These see a replica only through its messages and the read rule.
        gateway:
          files: ["${base-path}/internal/protocol/{gateway,readrule,usual}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/protocol/replica]
        transport:
          files: ["${base-path}/internal/{shared,storage,auth,protocol}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/transport]
        runtime:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/runtime]
        control:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/control]
        observe:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/observe]
        server:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control,observe}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/server]
        daemon:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control,observe,server}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/daemon]
        transfer:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control,observe,server,daemon}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/transfer]
        lab:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control,observe,server,daemon,transfer}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/internal/lab]
        client:
          files: ["${base-path}/internal/{shared,storage,auth,protocol,transport,runtime,control,observe,server,daemon}/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/client]
        test:
          files: ["${base-path}/internal/**", "!$test"]
          deny: [pkg: github.com/waypoint-cache/waypoint/test]
        # A user's "go mod tidy" downloads whatever the client or its tests import.
        what-the-client-may-use:
          files: ["${base-path}/client/**", "${base-path}/internal/shared/**", "!**/{wpgrpc,wpotel}/**"]
          allow:
            - $gostd
            - github.com/cespare/xxhash/v2
            - github.com/waypoint-cache/waypoint/client
            - github.com/waypoint-cache/waypoint/internal/shared
            - golang.org/x/sync
            - golang.org/x/sys
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    # Close and the Print family, whose errors leave the caller nothing to do.
    presets: [std-error-handling]
    paths: [node_modules]

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
  build-tags: [node, invariants]
