package sim

import "fmt"

// describe renders a batch for the trace.
func describe(batch []byte) string { return fmt.Sprintf("%d bytes", len(batch)) }
