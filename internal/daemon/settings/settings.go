// Package settings lets a command's flags also come from the environment and
// from one TOML file. The command line beats the environment, which beats the file.
package settings

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/unicode/runenames"

	"github.com/waypoint-cache/waypoint/internal/storage/textfile"
)

// setting is a flag's text, and where that was written.
type setting struct{ text, origin string }

// Resolve supplies the selected command's flags that the command line left out.
// FileFlag is the one that names the file. Call it from a BeforeResolve hook.
func Resolve(ctx *kong.Context, fileFlag string) (err error) {
	flags := ctx.Selected().Flags
	found := map[string]setting{}
	path, _ := ctx.FlagValue(find(flags, fileFlag)).(string)
	if path == "" {
		path = os.Getenv(variable(fileFlag))
	}
	if path != "" {
		if found, err = readFile(path, flags); err != nil {
			return err
		}
	}
	for _, flag := range flags {
		if text := os.Getenv(variable(flag.Name)); text != "" {
			found[flag.Name] = setting{text, variable(flag.Name)}
		}
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		s, ok := found[flag.Name]
		if !ok {
			return nil, nil
		}
		// Trying it here lets the error say where the value came from.
		err := flag.Parse(kong.Scan().PushTyped(s.text, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem())
		if err == nil && flag.Enum != "" && !flag.EnumMap()[s.text] {
			err = fmt.Errorf("%q is not one of %s", s.text, flag.Enum)
		}
		if err != nil {
			return nil, fmt.Errorf("in %s: %s", s.origin, strings.TrimPrefix(err.Error(), flag.ShortSummary()+": "))
		}
		return s.text, nil
	}))
	return nil
}

func find(flags []*kong.Flag, name string) *kong.Flag {
	if i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == name }); i >= 0 {
		return flags[i]
	}
	return nil
}

func readFile(path string, flags []*kong.Flag) (map[string]setting, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("the configuration file: %w", err)
	}
	var values map[string]any
	if err := toml.Unmarshal(text, &values); err != nil {
		return nil, explain(path, string(text), err)
	}
	found := map[string]setting{}
	for key, value := range values {
		name := strings.ReplaceAll(key, "_", "-")
		flag := find(flags, name)
		if flag == nil {
			return nil, fmt.Errorf("%s: there is no setting %q; settings are named as the flags in --help, and go in no [section]", path, key)
		}
		if _, twice := found[name]; twice {
			return nil, fmt.Errorf("%s: %q is set twice", path, name)
		}
		text, ok := flagText(value, flag.IsSlice())
		if !ok {
			return nil, fmt.Errorf("%s: the value of %q is of the wrong kind; try it in quotes", path, key)
		}
		found[name] = setting{text, path}
	}
	return found, nil
}

// explain names a character that TOML forbids where it stands, since the decoder
// shows only its first byte, and an editor may show nothing.
func explain(path, text string, err error) error {
	bad, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	number, column := bad.Position()
	lines := strings.Split(strings.ReplaceAll(text, "\r\n", "\n"), "\n")
	line := lines[min(number, len(lines))-1]
	switch r, _ := utf8.DecodeRuneInString(line[min(column-1, len(line)):]); {
	case strings.Contains(line, "\r"):
		return fmt.Errorf("%s, line %d: it ends in CR alone; save the file with LF or CRLF line ends", path, number)
	case r >= utf8.RuneSelf && r != utf8.RuneError:
		name := strings.ToLower(runenames.Name(r))
		return fmt.Errorf("%s, line %d: the %s (%U) at column %d is not allowed there; type it again in plain ASCII", path, number, name, r, column)
	}
	return fmt.Errorf("%s, line %d: %w\n%s", path, number, err, bad.String())
}

// flagText writes a TOML value as it would be on the command line.
func flagText(value any, listAllowed bool) (text string, ok bool) {
	switch v := value.(type) {
	case string, bool, int64:
		return fmt.Sprint(v), true
	case []any:
		texts := make([]string, len(v))
		for i := range v {
			if texts[i], ok = flagText(v[i], false); !ok {
				return "", false
			}
		}
		return kong.JoinEscaped(texts, ','), listAllowed
	}
	return "", false
}
