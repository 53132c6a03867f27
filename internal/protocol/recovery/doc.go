// Package recovery remembers the restarts of groups, and the writes that were lost in them.
package recovery
