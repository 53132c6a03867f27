//go:build node

package main

import (
	"os"
	"strings"
	"testing"
)

// The count with the token off is a race by nature, so only its presence is checked.
func TestEveryChargeIsRightWithTheToken(t *testing.T) {
	t.Setenv("PYTHON", os.Getenv("TEST_PYTHON"))
	var out strings.Builder
	err := run(t.Context(), &out)
	for variable, service := range map[string]string{"TEST_PYTHON": "seat", "TEST_MAVEN": "loyalty"} {
		if os.Getenv(variable) != "" && strings.Contains(out.String(), "Leaving out the "+service) {
			t.Errorf("the %s service did not run:\n%s", service, &out)
		}
	}
	for _, want := range []string{
		"were wrong with the token off", "on-5: quoted $399, charged $399", "0 of 5 charges were wrong with the token on",
		"12 buyers in 3 regions asked for the last seat at once, and 1 got it",
	} {
		if err != nil || !strings.Contains(out.String(), want) {
			t.Fatalf("got %v, and want %q in:\n%s", err, want, &out)
		}
	}
}
