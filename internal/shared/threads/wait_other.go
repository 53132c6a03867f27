//go:build !linux

package threads

import "os"

const listPath = os.DevNull

func readWaits() (thread int, sum waits) { return 0, waits{} }
