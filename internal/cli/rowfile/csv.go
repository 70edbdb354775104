package rowfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// betweenCSVRecords is what the parser passes over before a record: empty lines.
const betweenCSVRecords = "\r\n"

func blank(cells ...string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func (o Options) readCSV(s *source, head []byte, add func([]field) error) error {
	first, separator, err := o.findHeading(head, s.lineEnd)
	if err != nil {
		return err
	}
	s.skip(first.offset, first.number-1)
	reader := csv.NewReader(s)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	// A heading such as "key, value" shows that the space belongs to the separator.
	gaps := strings.Count(first.text, string(separator))
	reader.TrimLeadingSpace = separator != '\t' && gaps > 0 && gaps == strings.Count(first.text, string(separator)+" ")
	indent := strings.TrimSuffix(first.text, strings.TrimLeftFunc(first.text, unicode.IsSpace))

	var table csvTable
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			err = fmt.Errorf("%w; put the whole cell in quotes, and double each quote inside it", parseErr.Err)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", s.nextLine(betweenCSVRecords), err)
		}
		typed, line, err := s.take(reader.InputOffset(), betweenCSVRecords)
		if err != nil {
			return err
		}
		if rest := bytes.TrimLeftFunc(typed, unicode.IsSpace); reader.TrimLeadingSpace && !bytes.HasPrefix(rest, []byte{'"'}) && len(rest) > 0 {
			// The first cell follows no separator, so its spaces are its own, but for an indent that the heading has too.
			cells[0] = strings.TrimPrefix(string(typed[:len(typed)-len(rest)]), indent) + cells[0]
		}
		switch {
		case o.WholeLines && !bytes.HasSuffix(typed, []byte{s.lineEnd}):
			err = errors.New("the last line has no end; the program that wrote it may have failed")
		case bytes.IndexByte(typed, '"') >= 0:
			err = restoreLineBreaks(cells, typed, separator, s.lineEnd)
		case blank(cells...) && (len(cells) == 1 || strings.Join(cells, "") == ""):
			continue
		case blank(cells...):
			err = errors.New("the row has only spaces; remove it, or put its cells in quotes")
		case len(table.heading) == 1 && strings.Contains(cells[0], "\t"):
			err = errors.New("the row has a tab, and the heading has one column; name the other columns, or put the cell in quotes")
		}
		if err == nil {
			err = table.add(cells, add)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// restoreLineBreaks gives quoted cells their line breaks as they were typed, since the parser turns each into "\n".
func restoreLineBreaks(cells []string, typed []byte, separator rune, lineEnd byte) error {
	breaks := "\n" + string(lineEnd)
	for i, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		// Many programs that write tabs or bars quote nothing, so two stray quotes would join their rows.
		if (separator == '\t' || separator == '|') && strings.ContainsRune(cell, separator) {
			return errors.New("a quoted cell spans lines and holds the separator, so it may be several rows with stray quotes; save the file with commas, or as JSON")
		}
		var restored strings.Builder
		for part := range strings.Lines(cell) {
			text, ends := strings.CutSuffix(part, "\n")
			restored.WriteString(text)
			if !ends {
				break
			}
			at := bytes.IndexAny(typed, breaks)
			if lineEnd == '\n' && at > 0 && typed[at-1] == '\r' {
				restored.WriteByte('\r')
			}
			restored.WriteByte(typed[at])
			typed = typed[at+1:]
		}
		cells[i] = restored.String()
	}
	return nil
}

// A csvTable turns lines of cells into records. The first is its heading.
type csvTable struct {
	heading []string
	record  []field
}

// add lets the empty, unnamed columns of a spreadsheet pass, but drops no text.
func (t *csvTable) add(cells []string, add func([]field) error) error {
	switch {
	case t.heading == nil:
		return t.setHeading(cells)
	case !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }):
		return nil
	case len(cells) < len(t.heading) && !blank(t.heading[len(cells):]...):
		return fmt.Errorf("the row has %d of the heading's %d cells; complete or remove it", len(cells), len(t.heading))
	case t.repeatsHeading(cells):
		return errors.New("the heading is repeated; remove it, or give each file to put by itself")
	}
	t.record = t.record[:0]
	for i, cell := range cells {
		switch {
		case i < len(t.heading) && t.heading[i] != "":
			t.record = append(t.record, field{name: t.heading[i], text: cell})
		case !blank(cell):
			return fmt.Errorf("cell %d, %.40q, has no heading; name its column, or put quotes around a cell that holds the separator", i+1, cell)
		}
	}
	return add(t.record)
}

func (t *csvTable) setHeading(cells []string) error {
	seen := map[string]bool{}
	for _, cell := range cells {
		name := strings.TrimSpace(cell)
		if seen[name] && name != "" {
			return fmt.Errorf("two columns are named %q; rename one", name)
		}
		seen[name] = true
		t.heading = append(t.heading, name)
	}
	return nil
}

// repeatsHeading finds the heading of a second file that was joined to the first, in whatever order it has its columns.
func (t *csvTable) repeatsHeading(cells []string) bool {
	for _, name := range t.heading {
		matches := func(cell string) bool { return sameName(strings.TrimPrefix(cell, "\ufeff"), name) }
		if name != "" && !slices.ContainsFunc(cells, matches) {
			return false
		}
	}
	return true
}
