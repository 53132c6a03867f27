package main

import "testing"

// A flaw whose text has left the code would otherwise be noticed only by whoever next runs its suite.
func TestEveryFlawFitsTheCode(t *testing.T) {
	t.Chdir("../../../../..")
	dir := t.TempDir()
	for _, s := range suites(0) {
		for _, m := range s.mutants {
			if _, err := m.writeOverlay(dir); err != nil {
				t.Errorf("%s %s: %v", s.name, m.name, err)
			}
		}
	}
}
