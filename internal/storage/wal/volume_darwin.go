package wal

import (
	"os"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

func fileIdentity(f *os.File) (string, error) { return durable.Identity(f) }
