// Package upgrade checks that the data directories and tokens of the releases,
// 4eca8de and cd69611, open whole on the current code. See testdata/README.md.
package upgrade
