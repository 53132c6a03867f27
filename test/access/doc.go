// Package access tests users, passwords and certificates against real processes.
// The keys in testdata were made by release 4eca8de, and guard nothing.
package access
