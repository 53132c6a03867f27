// Package database tests Waypoint in front of a real PostgreSQL with a delayed
// standby. It needs that server's programs in the PATH, as .ci/run arranges.
package database
