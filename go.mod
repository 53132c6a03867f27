module github.com/waypoint-cache/waypoint

go 1.26.0

require (
	github.com/alecthomas/kong v1.17.0
	github.com/cespare/xxhash/v2 v2.3.0
	github.com/google/renameio/v2 v2.0.2
	golang.org/x/sys v0.51.0
)
