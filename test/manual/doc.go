// Package manual checks the project's pages: that their links lead somewhere, and that the
// journal's indexes list every entry.
package manual
