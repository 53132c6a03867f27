//go:build !linux

package slab

import (
	"errors"
	"fmt"
	"os"
)

var errNotLinux = fmt.Errorf("a shared store needs Linux: %w", errors.ErrUnsupported)

// CanShare says whether this system has shared Arenas.
const CanShare = false

// NewFile fails.
func NewFile(string) (*os.File, error) { return nil, errNotLinux }

// NewShared fails.
func NewShared() (*Arena, error) { return nil, errNotLinux }

func mapFile(*os.File) ([]byte, error) { return nil, errNotLinux }
