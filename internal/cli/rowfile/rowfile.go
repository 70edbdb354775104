// Package rowfile reads the rows that people hand to "tamp put": JSON Lines, a JSON array, or CSV.
package rowfile

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// BytesMax bounds one input, which is held and sorted in memory.
const BytesMax = 256 << 20

// Row is one write or one delete.
type Row struct {
	Partition  string
	Window     int64
	Key, Value []byte
	Delete     bool
}

// Options say how records become rows.
type Options struct {
	// KeyField, if set, names the key among the user's own fields, and no other name has a meaning.
	// Otherwise the fields are those that "tamp scan --json" prints, and "delete".
	KeyField string
	// ValueField goes with KeyField. Empty means that the value is the whole record, as a JSON object.
	ValueField string
	// The cell of rows that name none.
	Partition string
	Window    int64
	// Delete makes every row a delete.
	Delete bool
}

// A field is one named value of a record. Its text is a string's content, or any other JSON value as written.
type field struct {
	name, text string
	notString  bool
}

func (f field) null() bool { return f.notString && f.text == "null" }

// sameName ignores the capitals and padding that spreadsheets' headings tend to have.
func sameName(a, b string) bool { return strings.EqualFold(strings.TrimSpace(a), strings.TrimSpace(b)) }

// Read returns all the rows, in order, or an error that names the line.
func Read(r io.Reader, options Options) ([]Row, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), BytesMax+1))
	if err != nil {
		return nil, err
	}
	if len(data) > BytesMax {
		return nil, fmt.Errorf("the input is over %d MiB, the most that one put sorts in memory; split it", BytesMax>>20)
	}
	number := 0
	for line := range bytes.Lines(data) {
		if number++; !utf8.Valid(line) {
			return nil, fmt.Errorf("line %d is not UTF-8; save the file as UTF-8", number)
		}
	}
	var rows []Row
	add := func(record []field) error {
		row, err := options.row(record)
		rows = append(rows, row)
		return err
	}
	switch start := bytes.TrimSpace(data); {
	case len(start) == 0:
	case start[0] == '{' || start[0] == '[':
		err = readJSON(data, add)
	default:
		err = readCSV(data, options.keyNames(), add)
	}
	if err != nil {
		return nil, err
	}
	return rows, nil
}

func (o Options) keyNames() []string {
	if o.KeyField != "" {
		return []string{o.KeyField}
	}
	return []string{"key", "key_base64"}
}

func (o Options) row(record []field) (Row, error) {
	row := Row{Partition: o.Partition, Window: o.Window, Delete: o.Delete}
	fill := fillStandard
	if o.KeyField != "" {
		fill = o.fillNamed
	}
	if err := fill(&row, record); err != nil {
		return row, err
	}
	if len(row.Key) == 0 {
		return row, fmt.Errorf("%q is missing or empty, and every row needs a key", o.keyNames()[0])
	}
	if row.Delete {
		row.Value = nil
	}
	return row, nil
}

func fillStandard(row *Row, record []field) error {
	var seen []string
	hasValue := false
	for _, f := range record {
		name, encoded := strings.CutSuffix(strings.ToLower(strings.TrimSpace(f.name)), "_base64")
		if slices.Contains(seen, name) {
			return fmt.Errorf("the %s is given twice", name)
		}
		seen = append(seen, name)
		content := []byte(f.text)
		var err error
		if encoded {
			if content, err = base64.StdEncoding.DecodeString(f.text); err != nil {
				return fmt.Errorf("%q is not base64: %w", f.name, err)
			}
		}
		switch word := strings.ToLower(strings.TrimSpace(f.text)); {
		case !slices.Contains([]string{"key", "value", "delete", "partition", "window"}, name):
			return fmt.Errorf("%q is none of key, value, delete, partition and window; to store whole records, name their key with --key FIELD", f.name)
		case f.null():
		case name == "key":
			row.Key = content
		case name == "value":
			row.Value, hasValue = content, true
		case word == "":
		case name == "partition":
			row.Partition = string(content)
		case name == "window":
			if row.Window, err = strconv.ParseInt(strings.TrimSuffix(word, ".0"), 10, 64); err != nil {
				return fmt.Errorf("the window is %q, and must be a whole number such as Unix seconds", f.text)
			}
		case word == "true" || word == "yes" || word == "1":
			row.Delete = true
		case word != "false" && word != "no" && word != "0":
			return fmt.Errorf("delete is %q, and must be true or false", f.text)
		}
	}
	if len(row.Key) > 0 && !hasValue && !row.Delete {
		return errors.New(`the row has no value; give one, or delete its key with "delete": true or --delete`)
	}
	return nil
}

func (o Options) fillNamed(row *Row, record []field) (err error) {
	if row.Key, _, err = find(record, o.KeyField); err != nil || row.Delete {
		return err
	}
	if o.ValueField == "" {
		row.Value = object(record)
		return nil
	}
	var found bool
	if row.Value, found, err = find(record, o.ValueField); err == nil && !found {
		return fmt.Errorf("%q, which --value names, is missing or null", o.ValueField)
	}
	return err
}

func find(record []field, name string) (content []byte, found bool, err error) {
	for _, f := range record {
		if !sameName(f.name, name) || f.null() {
			continue
		}
		if found {
			return nil, false, fmt.Errorf("two fields are named %q; rename one", name)
		}
		content, found = []byte(f.text), true
	}
	return content, found, nil
}

// object keeps the fields' order and the numbers' spelling.
func object(record []field) []byte {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	quote := func(s string) {
		_ = encoder.Encode(s)   // A string and a buffer cannot fail.
		b.Truncate(b.Len() - 1) // The encoder ends each value with a newline.
	}
	b.WriteByte('{')
	for i, f := range record {
		if i > 0 {
			b.WriteByte(',')
		}
		quote(f.name)
		b.WriteByte(':')
		if f.notString {
			b.WriteString(f.text)
		} else {
			quote(f.text)
		}
	}
	b.WriteByte('}')
	return b.Bytes()
}
