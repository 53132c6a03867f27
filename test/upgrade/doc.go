// Package upgrade checks that the data directories and tokens of the released
// version, 4eca8de, open whole on the current code. See testdata/README.md.
package upgrade
