package server

import "testing"

// BenchmarkAtomicWrite compares the latency of an atomic write with a single write's.
func BenchmarkAtomicWrite(b *testing.B) {
	for name, words := range map[string][]string{
		"single": {"WP.SET", "fare", "455", "new", "ID", "*"},
		"atomic": {"WP.ATOMIC", "new", "ID", "*", "SET", "fare", "455", "SET", "hold", "x"},
	} {
		b.Run(name, func(b *testing.B) {
			c := start(b).dial()
			c.Expect("SET ready 1", "+OK")
			for b.Loop() {
				c.Do(words...)
			}
		})
	}
}
