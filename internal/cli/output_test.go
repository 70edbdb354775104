package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quarrystone/tamp/internal/words"
)

func FuzzOutputCannotDriveATerminal(f *testing.F) {
	for _, seed := range []string{"plain é 日本", "\x1b]0;title\a", "\u009b2J", "\x9b2J", "a\tb\r\n", "\u202eexe", "\x7f", "\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var line strings.Builder
		if err := printJSON(&line, text); err != nil {
			t.Fatal(err)
		}
		for _, shown := range []string{words.Printable(text), strings.TrimSuffix(line.String(), "\n")} {
			if !utf8.ValidString(shown) || strings.ContainsFunc(shown, words.IsUnsafe) {
				t.Errorf("%q is shown as %q", text, shown)
			}
		}
		if !utf8.ValidString(text) {
			return
		}
		var back string
		if err := json.Unmarshal([]byte(line.String()), &back); err != nil || back != text {
			t.Errorf("%q came back from JSON as %q: %v", text, back, err)
		}
		if !strings.ContainsFunc(text, words.IsUnsafe) && words.Printable(text) != text {
			t.Errorf("the harmless %q is shown as %q", text, words.Printable(text))
		}
	})
}
