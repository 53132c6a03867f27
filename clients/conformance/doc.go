// Package conformance holds the stories that every client must pass.
//
// Each client has a driver: a small HTTP service, built on that client's middleware,
// that runs the program in a request's body and answers with a result for each step.
// The stories talk only to drivers, so they are written once. Run them with
// "go test -tags node", after "npm ci" in clients/node and with TEST_PYTHON and TEST_MAVEN set.
package conformance
