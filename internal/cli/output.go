package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/mattn/go-isatty"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/plainjson"
	"github.com/quarrystone/tamp/internal/words"
)

type jsonFlag struct {
	JSON bool `help:"Print JSON, one object a line."`
}

// isPlain reports whether text is all printable ASCII, as nearly all is.
func isPlain(text []byte) bool {
	for _, b := range text {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return true
}

// printableLines is [words.Printable] for text, such as an error, whose line breaks are meant.
func printableLines(s string) string {
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = words.Printable(line)
	}
	return strings.Join(lines, "\n")
}

// printJSON writes one line. Messages of the API have the field names of their .proto files.
func printJSON(w io.Writer, value any) error {
	line, err := appendJSON(nil, value)
	if err == nil {
		_, err = w.Write(line)
	}
	return err
}

var protoJSONOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func appendJSON(lines []byte, value any) (_ []byte, err error) {
	start := len(lines)
	if message, ok := value.(proto.Message); ok {
		if plain, ok := plainjson.Append(lines, message.ProtoReflect()); ok {
			return endJSONLine(plain, start), nil
		}
		value = protoJSON{message}
	}
	buffer := bytes.NewBuffer(lines)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	err = encoder.Encode(value)
	lines = bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	if err != nil {
		return nil, err
	}
	return endJSONLine(lines, start), nil
}

// endJSONLine escapes DEL, the C1 controls and direction characters from start on, since JSON lets them through as they are.
func endJSONLine(lines []byte, start int) []byte {
	if !isPlain(lines[start:]) {
		object := string(lines[start:])
		lines = lines[:start]
		for _, r := range object {
			if words.IsUnsafe(r) {
				lines = fmt.Appendf(lines, `\u%04x`, r)
			} else {
				lines = utf8.AppendRune(lines, r)
			}
		}
	}
	return append(lines, '\n')
}

// protoJSON lets a message of the API be a field of another JSON value.
type protoJSON struct{ proto.Message }

func (m protoJSON) MarshalJSON() ([]byte, error) {
	return protoJSONOptions.Marshal(m.Message)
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

func printJSONLines[M proto.Message](w io.Writer, messages []M) (err error) {
	const writeBytes = 64 << 10
	var lines []byte
	for i, message := range messages {
		if lines, err = appendJSON(lines, message); err != nil {
			return err
		}
		if len(lines) >= writeBytes || i == len(messages)-1 {
			if _, err := w.Write(lines); err != nil {
				return err
			}
			lines = lines[:0]
		}
	}
	return nil
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && isatty.IsTerminal(file.Fd())
}
