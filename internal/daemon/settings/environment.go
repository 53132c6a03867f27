package settings

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const variablePrefix = "WAYPOINT_"

func variable(flag string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// CheckEnvironment refuses a variable that looks like a setting, but is none of the selected command's.
func CheckEnvironment(ctx *kong.Context) error {
	for _, pair := range os.Environ() {
		name, value, _ := strings.Cut(pair, "=")
		known := slices.ContainsFunc(ctx.Selected().Flags, func(f *kong.Flag) bool { return variable(f.Name) == name })
		if strings.HasPrefix(name, variablePrefix) && value != "" && !known && !isServiceLink(name) {
			return fmt.Errorf("the environment sets %s, but there is no such setting; they are named as the flags in --help", name)
		}
	}
	return nil
}

// isServiceLink reports whether Kubernetes set the variable. For a Service named
// waypoint, every pod gets WAYPOINT_SERVICE_HOST, WAYPOINT_PORT and more.
// A Service's own name may end like any of those, so each place to divide the name is tried.
func isServiceLink(name string) bool {
	for i := range name {
		if linkEnding.MatchString(name[i:]) && os.Getenv(name[:i]+"_SERVICE_HOST") != "" {
			return true
		}
	}
	return false
}

var linkEnding = regexp.MustCompile(`^_(SERVICE_HOST|SERVICE_PORT(_.+)?|PORT(_\d+_.+)?)$`)
