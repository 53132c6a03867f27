// Package upgrade checks that the data directories and tokens of the releases,
// 4eca8de, cd69611, 7bc46f7 and 6069996, open whole on the current code. See testdata/README.md.
package upgrade
