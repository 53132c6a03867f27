// Package membership tests repair, growth and the operator's commands on real
// processes, while "waypoint bench" checks every answer.
//
// The tests assert correctness, and log booking times. To measure those, give
// the load more room:
//
//	go test ./test/membership -v -args -rate 15000 -keys 100000 -calm 10s
package membership
