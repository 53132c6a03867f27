package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
)

type userCmd struct {
	Keys   string        `required:"" env:"WAYPOINT_KEYS" placeholder:"DIR" help:"The directory that \"waypoint keys\" made."`
	Set    userSetCmd    `cmd:"" help:"Add a user, or replace the grants of one."`
	Remove userRemoveCmd `cmd:"" help:"Remove a user. Nodes close its connections."`
	List   userListCmd   `cmd:"" help:"Show the users and their grants."`
}

const copyNodeFile = "Copy " + secure.NodeFile + " to every node; they follow it within 2 s, with no restart."

type userSetCmd struct {
	Name      string   `arg:"" help:"The user's name."`
	Read      []string `sep:"none" placeholder:"PREFIX" help:"Let it read the keys that begin with this, or with '*' all. May be repeated."`
	Write     []string `sep:"none" placeholder:"PREFIX" help:"Likewise to set, fill and delete them."`
	ReadWrite []string `sep:"none" placeholder:"PREFIX" help:"Both."`
}

func (c *userSetCmd) Run(parent *userCmd) error {
	read, err := parsePrefixes(slices.Concat(c.Read, c.ReadWrite))
	if err != nil {
		return err
	}
	write, err := parsePrefixes(slices.Concat(c.Write, c.ReadWrite))
	if err != nil {
		return err
	}
	if len(read)+len(write) == 0 {
		return errors.New("the user could use no key; give --read, --write or --read-write")
	}
	if err := secure.SetUser(parent.Keys, c.Name, read, write); err != nil {
		return err
	}
	fmt.Printf("The password of %s is in %s.\n%s\n", c.Name, filepath.Join(parent.Keys, secure.PasswordFile(c.Name)), copyNodeFile)
	return nil
}

// parsePrefixes takes "fare:" and "fare:*" alike, since Redis's rules are written as the latter.
func parsePrefixes(texts []string) (prefixes access.Prefixes, err error) {
	for _, text := range texts {
		prefix := strings.TrimSuffix(text, "*")
		switch {
		case text == "": // more likely an unset variable than a wish to grant everything
			return nil, errors.New("a prefix is empty; for all keys, write '*'")
		case strings.ContainsAny(prefix, "*,"):
			return nil, fmt.Errorf("%q looks like a pattern or a list; give one prefix, and repeat the flag for more", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

type userRemoveCmd struct {
	Name string `arg:"" help:"The user's name."`
}

func (c *userRemoveCmd) Run(parent *userCmd) error {
	err := secure.RemoveUser(parent.Keys, c.Name)
	if err == nil {
		fmt.Println(copyNodeFile)
	}
	return err
}

type userListCmd struct{}

func (*userListCmd) Run(parent *userCmd) error {
	users, err := secure.Users(parent.Keys)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "USER\tREAD\tWRITE")
	for _, u := range append([]*access.User{access.Default, access.Metrics}, users...) {
		fmt.Fprintf(table, "%s\t%s\t%s\n", u.Name, showPrefixes(u.Read), showPrefixes(u.Write))
	}
	return table.Flush()
}

func showPrefixes(prefixes access.Prefixes) string {
	if len(prefixes) == 0 {
		return "-"
	}
	return strings.Join(prefixes, "* ") + "*"
}
