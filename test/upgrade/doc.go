// Package upgrade checks that the data directories and tokens of the releases,
// 4eca8de, cd69611, 7bc46f7, 6069996, 2ca5181a and a58caa59, open whole on the current code. See testdata/README.md.
package upgrade
