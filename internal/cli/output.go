package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-isatty"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

type jsonFlag struct {
	JSON bool `help:"Print JSON, one object a line."`
}

// printable escapes whatever in users' text could drive a terminal or break a line: control and
// direction characters, and bytes that are not UTF-8.
func printable(s string) string {
	var b strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		if r == utf8.RuneError && size == 1 || unsafeRune(r) {
			quoted := strconv.QuoteToASCII(s[:size])
			b.WriteString(quoted[1 : len(quoted)-1])
		} else {
			b.WriteString(s[:size])
		}
		s = s[size:]
	}
	return b.String()
}

func unsafeRune(r rune) bool {
	return unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// printableLines is printable for text, such as an error, whose line breaks are meant.
func printableLines(s string) string {
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// printJSON writes one line. Messages of the API have the field names of their .proto files.
func printJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = protoJSON{message}
	}
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	// JSON lets DEL, the C1 controls and direction characters through as they are.
	var line strings.Builder
	for _, r := range encoded.String() {
		if r != '\n' && unsafeRune(r) {
			fmt.Fprintf(&line, `\u%04x`, r)
		} else {
			line.WriteRune(r)
		}
	}
	_, err := io.WriteString(w, line.String())
	return err
}

// protoJSON lets a message of the API be a field of another JSON value.
type protoJSON struct{ proto.Message }

func (m protoJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

// grid prints aligned columns.
type grid struct {
	w    *tabwriter.Writer
	rows int
	err  error
}

// Columns are aligned this many rows at a time, so that a long listing streams.
const gridRowsMax = 1000

func newGrid(w io.Writer, heading ...any) *grid {
	g := &grid{w: tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(heading) > 0 {
		g.row(heading...)
	}
	return g
}

func (g *grid) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	if g.err == nil {
		_, g.err = io.WriteString(g.w, strings.TrimRight(strings.Join(texts, "\t"), "\t")+"\n")
	}
	if g.rows++; g.rows%gridRowsMax == 0 && g.err == nil {
		g.err = g.w.Flush()
	}
}

// flush returns the first error of any row.
func (g *grid) flush() error {
	if g.err != nil {
		return g.err
	}
	return g.w.Flush()
}

func count[N int | int64 | uint64](n N) string { return humanize.Comma(int64(n)) }

// plural gives "1 row" and "2,000 rows".
func plural[N int | int64 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return count(n) + " " + noun
}

// enumWord turns JOB_STATE_RUNNING, with the prefix JOB_STATE_, into "running".
func enumWord(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", "-")
}

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

func printJSONLines[M proto.Message](w io.Writer, messages []M) error {
	for _, message := range messages {
		if err := printJSON(w, message); err != nil {
			return err
		}
	}
	return nil
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && isatty.IsTerminal(file.Fd())
}
