// Package rowfile reads the rows that people hand to "tamp put": JSON Lines, a JSON array, or CSV.
//
// It streams, so an input may have any size. Bytes that differ in the input differ in the rows, and
// input that could be read in two ways is refused with its line.
package rowfile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Row is one write or one delete.
type Row struct {
	Partition string
	Window    int64
	// These are false if neither the record nor the options name that part of the cell.
	HasPartition, HasWindow bool
	Key, Value              []byte
	Delete                  bool
}

// Options say how records become rows.
type Options struct {
	// KeyField, if set, names the key among the user's own fields, and no other name has a meaning.
	// Otherwise the fields are those that "tamp scan --json" prints, and "delete".
	KeyField string
	// ValueField goes with KeyField. Empty means that the value is the whole record, as a JSON object.
	ValueField string
	// The cell of rows that name none. Each is nil if the user has not said.
	Partition *string
	Window    *int64
	// Delete makes every row a delete.
	Delete bool
	// HeadingLine is the line of a CSV file's heading, counted from 1. With 0 it is looked for.
	HeadingLine int
	// WholeLines refuses CSV whose last line has no end, and so may be cut short.
	WholeLines bool
}

// A field is one named value of a record. Its text is a string's content, or any other JSON value as written.
type field struct {
	name, text string
	notString  bool
}

func (f field) null() bool { return f.notString && f.text == "null" }

// sameName ignores the capitals and padding that spreadsheets' headings tend to have.
func sameName(a, b string) bool { return strings.EqualFold(strings.TrimSpace(a), strings.TrimSpace(b)) }

// ErrBlank is for an input with no text, as a failed program leaves. An empty array, or a heading alone, just has no rows.
var ErrBlank = errors.New("it is blank; a batch of no rows is [] or a heading alone")

// Read passes the rows to visit, in order. A row and its bytes are valid during the call.
// An error, visit's own included, ends the reading and names the line.
func Read(r io.Reader, options Options, visit func(*Row) error) error {
	s, head, err := newSource(r)
	if err != nil {
		return err
	}
	var row Row
	add := func(record []field) error {
		if err := options.fill(&row, record); err != nil {
			return err
		}
		return visit(&row)
	}
	switch start := bytes.TrimSpace(head); {
	case len(start) == 0 && len(head) < headBytes:
		return ErrBlank
	case options.HeadingLine == 0 && len(start) > 0 && (start[0] == '{' || start[0] == '['):
		return readJSON(s, start[0] == '[', add)
	default:
		return options.readCSV(s, head, add)
	}
}

func (o Options) keyNames() []string {
	if o.KeyField != "" {
		return []string{o.KeyField}
	}
	return []string{"key", "key_base64"}
}

func (o Options) fill(row *Row, record []field) (err error) {
	*row = Row{Key: row.Key[:0], Value: row.Value[:0], Delete: o.Delete}
	if o.Partition != nil {
		row.Partition, row.HasPartition = *o.Partition, true
	}
	if o.Window != nil {
		row.Window, row.HasWindow = *o.Window, true
	}
	if o.KeyField != "" {
		err = o.fillNamed(row, record)
	} else {
		err = fillStandard(row, record)
	}
	if err == nil && len(row.Key) == 0 {
		return fmt.Errorf("%q is missing or empty, and every row needs a key", o.keyNames()[0])
	}
	if row.Delete {
		row.Value = row.Value[:0]
	}
	return err
}

var standardNames = [...]string{"key", "value", "delete", "partition", "window"}

func fillStandard(row *Row, record []field) error {
	var seen [len(standardNames)]bool
	hasValue := false
	for _, f := range record {
		name, encoded := strings.CutSuffix(strings.ToLower(strings.TrimSpace(f.name)), "_base64")
		i := slices.Index(standardNames[:], name)
		switch {
		case i < 0 || encoded && name != "key" && name != "value":
			return fmt.Errorf("%q is none of key, value, delete, partition and window; to store whole records, name their key with --key FIELD", f.name)
		case seen[i]:
			return fmt.Errorf("the %s is given twice", name)
		}
		seen[i] = true
		if f.null() {
			continue
		}
		if name == "key" && f.notString && strings.HasPrefix(f.text, `{"0":`) {
			return errors.New(`the key is an object, as if the file had one object for each column; give one for each row, as pandas does with orient="records"`)
		}
		text := f.text
		if encoded {
			content, err := base64.StdEncoding.DecodeString(text)
			if err != nil {
				return fmt.Errorf("%q is not base64: %w", f.name, err)
			}
			text = string(content)
		}
		if err := row.set(name, text); err != nil {
			return err
		}
		hasValue = hasValue || name == "value"
	}
	if len(row.Key) > 0 && !hasValue && !row.Delete {
		return errors.New(`the row has no value; give one, or delete its key with "delete": true or --delete`)
	}
	return nil
}

// set takes one of the standard fields. An empty partition or window leaves the flag's in place.
func (row *Row) set(name, text string) error {
	switch name {
	case "key":
		row.Key = append(row.Key, text...)
	case "value":
		row.Value = append(row.Value, text...)
	case "partition":
		if text != "" {
			row.Partition, row.HasPartition = text, true
		}
	case "window":
		if blank(text) {
			break
		}
		window, err := strconv.ParseInt(strings.TrimSuffix(strings.TrimSpace(text), ".0"), 10, 64)
		if err != nil {
			return fmt.Errorf("the window is %q, and must be a whole number such as Unix seconds", text)
		}
		row.Window, row.HasWindow = window, true
	case "delete":
		switch strings.ToLower(strings.TrimSpace(text)) {
		case "true", "yes", "1":
			row.Delete = true
		case "false", "no", "0":
			if row.Delete {
				return fmt.Errorf("delete is %q, but --delete would delete the key; leave one of them out", text)
			}
		case "":
		default:
			return fmt.Errorf("delete is %q, and must be true or false", text)
		}
	}
	return nil
}

func (o Options) fillNamed(row *Row, record []field) error {
	key, _, err := find(record, o.KeyField)
	row.Key = append(row.Key, key...)
	if err != nil || row.Delete {
		return err
	}
	if o.ValueField == "" {
		row.Value = appendObject(row.Value, record)
		return nil
	}
	value, found, err := find(record, o.ValueField)
	if err == nil && !found {
		return fmt.Errorf("%q, which --value names, is missing or null", o.ValueField)
	}
	row.Value = append(row.Value, value...)
	return err
}

func find(record []field, name string) (text string, found bool, err error) {
	for _, f := range record {
		if !sameName(f.name, name) || f.null() {
			continue
		}
		if found {
			return "", false, fmt.Errorf("two fields are named %q; rename one", name)
		}
		text, found = f.text, true
	}
	return text, found, nil
}

// appendObject keeps the fields' order and the numbers' spelling. Quoting cannot fail, since all text is UTF-8 by now.
func appendObject(object []byte, record []field) []byte {
	object = append(object, '{')
	for i, f := range record {
		if i > 0 {
			object = append(object, ',')
		}
		object, _ = jsontext.AppendQuote(object, f.name)
		object = append(object, ':')
		if f.notString {
			object = append(object, f.text...)
		} else {
			object, _ = jsontext.AppendQuote(object, f.text)
		}
	}
	return append(object, '}')
}
