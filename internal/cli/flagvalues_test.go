package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
)

func TestFlagsKeepTheirBytesOrAreRefused(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.expect("Imported 1 file", `{"spec":{"name":"t","format":"f"}}
{"table":"t","files":[{"path":"old/ff","bytes":1,"rows":1,"min_key_base64":"/w==","max_key_base64":"/w=="}]}`, "import", "-")
	r.expect("old/ff", "", "files", "t", "--key", "\xff")
	r.expect("is not UTF-8", "", "files", "t", "--partition", "m\xfcller")
	r.expect("is not UTF-8", "", "put", "t", "--producer", "m\xfcller", "--sequence", "1")
}

func TestAFlagsFileReadsAsEditorsSaveIt(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	for name, text := range map[string]string{
		"cr":     "# Mine.\rfan-in = 4\r",
		"crlf":   "\ufeff# Mine.\r\nfan-in = 04\r\n",
		"quoted": "fan-in='4'\n",
		"utf16":  "\xff\xfef\x00a\x00n\x00-\x00i\x00n\x00=\x004\x00",
	} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		r.expect(`"fan_in":4,`, "", "table", "create", name, "--json", "--flags-file", path)
	}
}
