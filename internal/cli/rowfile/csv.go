package rowfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A title, a note or Excel's "sep=" line may stand above the heading.
const linesAboveHeadingMax = 10

// findHeading returns the first line that has the key's column, and the separator under which it does.
func findHeading(data []byte, keyNames []string) (offset int, separator rune, found bool) {
	above := 0
	for line := range bytes.Lines(data) {
		for _, separator := range ",;\t|" {
			cells, _ := newCSVReader(line, separator).Read() // A line that does not parse is not the heading.
			for _, name := range keyNames {
				if slices.ContainsFunc(cells, func(cell string) bool { return sameName(cell, name) }) {
					return offset, separator, true
				}
			}
		}
		if above++; above > linesAboveHeadingMax {
			break
		}
		offset += len(line)
	}
	return 0, 0, false
}

func newCSVReader(data []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	return reader
}

func blank(cells ...string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func readCSV(data []byte, keyNames []string, add func([]field) error) error {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && data[i] == '\r' && !bytes.HasPrefix(data[i:], []byte("\r\n")) {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n")) // Excel's "CSV (Macintosh)".
	}
	offset, separator, found := findHeading(data, keyNames)
	if !found {
		first, _, _ := bytes.Cut(bytes.TrimSpace(data), []byte("\n"))
		return fmt.Errorf("the input is not JSON, and as CSV it has no column %q; add a heading such as key,value or name the key's column with --key. It begins %.80q",
			keyNames[0], bytes.TrimSpace(first))
	}
	above := bytes.Count(data[:offset], []byte("\n"))
	reader := newCSVReader(data[offset:], separator)
	var heading []string
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w; put the whole cell in quotes, and double each quote inside it", above+parseErr.StartLine, parseErr.Err)
		}
		switch {
		case err != nil:
			return err
		case heading == nil:
			// A heading such as "key, value" shows that the space belongs to the separator.
			padded := len(cells) > 1 && !slices.ContainsFunc(cells[1:], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
			heading, reader.TrimLeadingSpace = cells, padded && separator != '\t'
		case blank(cells...):
		default:
			record, err := csvRecord(heading, cells)
			if err == nil {
				err = add(record)
			}
			if err != nil {
				line, _ := reader.FieldPos(0)
				return fmt.Errorf("line %d: %w", above+line, err)
			}
		}
	}
}

// csvRecord lets the empty, unnamed columns of a spreadsheet pass, but drops no text.
func csvRecord(heading, cells []string) ([]field, error) {
	if len(cells) < len(heading) && !blank(heading[len(cells):]...) {
		return nil, fmt.Errorf("the row has %d of the heading's %d cells; complete or remove it", len(cells), len(heading))
	}
	if slices.EqualFunc(cells, heading, sameName) {
		return nil, errors.New("the heading is repeated; remove it, or give each file to put by itself")
	}
	var record []field
	for i, cell := range cells {
		switch {
		case i < len(heading) && !blank(heading[i]):
			record = append(record, field{name: strings.TrimSpace(heading[i]), text: cell})
		case !blank(cell):
			return nil, fmt.Errorf("cell %d, %.40q, has no heading; name its column, or put quotes around a cell that holds the separator", i+1, cell)
		}
	}
	return record, nil
}
