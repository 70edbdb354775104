package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/words"
)

const variablePrefix = "TAMP_"

// settable is false for a flag that confirms, aims or spells out one action, which has the tag commandLineOnly
// or is in the group Changes. A variable left over from another command must not set it.
func settable(flag *kong.Flag) bool {
	return flag.Name != "help" && !flag.Tag.Has("commandLineOnly") && (flag.Group == nil || flag.Group.Key != "Changes")
}

// Kept, such a comment would become part of a folder's name or a cluster's root. Cut off, it might have been part of one.
var trailingComment = regexp.MustCompile(`(^|\s)[#;]`)

// A comment must end at any of these, or it would swallow the settings after it.
var lineBreak = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)

type sourcedValue struct{ text, source string }

// addFlagSources fills flags that the command line leaves out from TAMP_* variables, then from the flags file.
// One file can serve several commands, so a name is mistyped only if no command has such a flag.
func addFlagSources(parsed *kong.Context, stderr io.Writer) error {
	names := settableFlags(parsed.Model.Node)
	values := map[string]sourcedValue{}
	for _, pair := range os.Environ() {
		variable, text, _ := strings.Cut(pair, "=")
		if !strings.HasPrefix(variable, variablePrefix) || variable == local.ChildVariable || text == "" {
			continue
		}
		name := flagName(variable)
		if slices.Contains(names, name) {
			values[name] = sourcedValue{text, variable}
			continue
		}
		// Only a warning: Kubernetes, for one, sets TAMP_PORT and more if a service is named tamp.
		fmt.Fprintf(stderr, "tamp: ignoring %s: it names no setting%s\n", words.Printable(variable), suggest(name, names, variableName))
	}
	var path string
	for _, flag := range parsed.Flags() {
		if flag.Name == "flags-file" {
			path = cmp.Or(parsed.FlagValue(flag).(string), values[flag.Name].text)
		}
	}
	if path != "" {
		if err := readFlagsFile(path, names, values); err != nil {
			return err
		}
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		value, ok := values[flag.Name]
		if !ok || !settable(flag) {
			return nil, nil
		}
		// Parsed here as well as by kong, so that the error can say where the value came from.
		if err := flag.Parse(kong.Scan().PushTyped(value.text, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem()); err != nil {
			return nil, fmt.Errorf("bad value from %s: %w", value.source, err)
		}
		return value.text, nil
	}))
	return nil
}

// readFlagsFile adds the file's values to those that are not yet set.
func readFlagsFile(path string, names []string, values map[string]sourcedValue) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the flags file: %w", err)
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return fmt.Errorf("read the flags file: %w", err)
	}
	seen := map[string]int{}
	for i, line := range lineBreak.Split(string(data), -1) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		source := fmt.Sprintf("%s:%d", path, i+1)
		key, text, ok := strings.Cut(line, "=")
		if !ok {
			return fmt.Errorf("%s: expected NAME=VALUE", source)
		}
		key, text = strings.TrimSpace(key), strings.TrimSpace(text)
		name := flagName(key)
		if !slices.Contains(names, name) {
			return fmt.Errorf("%s: %q names no setting%s", source, key, suggest(name, names, func(s string) string { return s }))
		}
		if first, twice := seen[name]; twice {
			return fmt.Errorf("%s: %s is already set on line %d; separate the items of a list with commas", source, name, first)
		}
		seen[name] = i + 1
		if len(text) >= 2 && (text[0] == '"' || text[0] == '\'') && text[len(text)-1] == text[0] {
			text = text[1 : len(text)-1]
		} else if trailingComment.MatchString(text) {
			return fmt.Errorf("%s: the value of %s seems to end in a comment; give the comment its own line, or put the whole value in double quotes", source, name)
		}
		if _, set := values[name]; !set {
			values[name] = sourcedValue{text, source}
		}
	}
	return nil
}

func settableFlags(node *kong.Node) []string {
	var names []string
	for _, flag := range node.Flags {
		if settable(flag) {
			names = append(names, flag.Name)
		}
	}
	for _, child := range node.Children {
		names = append(names, settableFlags(child)...)
	}
	return names
}

// flagName turns TAMP_DELETE_DELAY, delete_delay and --delete-delay into delete-delay.
func flagName(key string) string {
	key = strings.TrimPrefix(strings.TrimPrefix(key, variablePrefix), "--")
	return strings.ReplaceAll(strings.ToLower(key), "_", "-")
}

func variableName(flag string) string {
	return variablePrefix + strings.ReplaceAll(strings.ToUpper(flag), "-", "_")
}

// suggest returns a clause that offers the nearest name, or nothing if none is near.
func suggest(typo string, names []string, spell func(string) string) string {
	const near = 2
	best := slices.MinFunc(names, func(a, b string) int { return editDistance(typo, a) - editDistance(typo, b) })
	if editDistance(typo, best) > near {
		return ""
	}
	return "; did you mean " + spell(best) + "?"
}

func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
