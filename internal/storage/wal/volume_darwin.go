package wal

import "os"

func mountIdentity(*os.File) (string, error) { return "", nil }
