package main

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
)

type keysCmd struct {
	Dir     string `arg:"" help:"The directory for the keys."`
	Rotate  bool   `xor:"change" help:"Move the keys in DIR on by one generation."`
	Refresh bool   `xor:"change" help:"Write the other files in DIR again from node-keys.json. No secret changes."`
}

func (c *keysCmd) Run() error {
	do, then := secure.Create, "Start each node with --keys and its copy of the directory."
	if c.Rotate {
		do, then = secure.Rotate, "Nodes follow their copy within a second, with no restart. Finish copying before you rotate again."
	}
	if c.Refresh {
		do, then = secure.Refresh, "Nodes that have their copy need nothing."
	}
	if err := do(c.Dir); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Copy\n  to every node:   %s\n  to applications: %s and %s, or a password from \"waypoint user\"\n"+
		"  to Prometheus:   %[3]s and %[5]s\n  to operators:    %[3]s, %[4]s and %[6]s\n%[7]s\n",
		c.Dir, secure.NodeFile, secure.CAFile, secure.ClientPasswordFile, secure.PasswordFile(access.Metrics.Name), secure.AdminPasswordFile, then)
	return nil
}
