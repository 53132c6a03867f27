// Package goclient tests the Go client against real servers.
//
// These tests are not beside the client because "go mod tidy" in a user's program
// downloads what the client's own tests import, and these import the whole server.
package goclient
