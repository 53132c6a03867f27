module github.com/waypoint-cache/waypoint

go 1.26

require github.com/cespare/xxhash/v2 v2.3.0 // indirect
