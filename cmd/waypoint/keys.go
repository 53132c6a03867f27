package main

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/runtime/secure"
)

type keysCmd struct {
	Dir    string `arg:"" help:"The directory for the keys."`
	Rotate bool   `help:"Move the keys in DIR on by one generation."`
}

func (c *keysCmd) Run() error {
	do, then := secure.Create, "Start each node with --keys and its copy of the directory."
	if c.Rotate {
		do, then = secure.Rotate, "Nodes follow their copy within a second, with no restart. Finish copying before you rotate again."
	}
	if err := do(c.Dir); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Copy\n  to every node:   %s\n  to applications: %s and %s\n  to operators:    those two and %s\n%s\n",
		c.Dir, secure.NodeFile, secure.CAFile, secure.ClientPasswordFile, secure.AdminPasswordFile, then)
	return nil
}
