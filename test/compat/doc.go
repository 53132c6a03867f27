// Package compat checks Waypoint against a real Valkey, and with stock Redis
// clients at their default settings.
package compat
