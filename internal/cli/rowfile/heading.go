package rowfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
)

const (
	separators = ",;\t|"
	// titleLinesMax is how many lines may stand above a heading that the user has not pointed at.
	titleLinesMax = 10
)

// A headLine is one of the first lines of a CSV file.
type headLine struct {
	number, offset int
	text           string
}

func headLines(head []byte, lineEnd byte, limit int) []headLine {
	var lines []headLine
	offset := 0
	for text := range bytes.SplitAfterSeq(head, []byte{lineEnd}) {
		if len(lines) == limit {
			break
		}
		lines = append(lines, headLine{len(lines) + 1, offset, strings.TrimRight(string(text), "\r\n")})
		offset += len(text)
	}
	return lines
}

// cells returns nothing if the line does not parse.
func (l headLine) cells(separator rune) []string {
	reader := csv.NewReader(strings.NewReader(l.text))
	reader.Comma, reader.TrimLeadingSpace = separator, separator != '\t'
	cells, err := reader.Read()
	if err != nil {
		return nil
	}
	return cells
}

// keySeparator returns the separator under which the line has the key's column, if there is one. Of several it takes the one
// that gives the most cells, since a tab beside the name would otherwise pass for its padding.
func (l headLine) keySeparator(keyNames []string) (best rune, found bool) {
	most := 0
	for _, separator := range separators {
		cells := l.cells(separator)
		if len(cells) > most && slices.ContainsFunc(cells, func(cell string) bool {
			return slices.ContainsFunc(keyNames, func(name string) bool { return sameName(cell, name) })
		}) {
			best, most = separator, len(cells)
		}
	}
	return best, most > 0
}

// findHeading returns the heading's line and the file's separator. It passes over no line that
// could be a row, and refuses a file in which two lines could be the heading.
func (o Options) findHeading(head []byte, lineEnd byte) (headLine, rune, error) {
	lines := headLines(head, lineEnd, max(titleLinesMax+1, o.HeadingLine))
	if o.HeadingLine > 0 {
		lines = lines[min(o.HeadingLine-1, len(lines)):min(o.HeadingLine, len(lines))]
	}
	for i, line := range lines {
		separator, found := line.keySeparator(o.keyNames())
		if !found {
			continue
		}
		columns := len(line.cells(separator))
		for _, above := range lines[:i] {
			if !above.isTitle(separator, columns) {
				return line, 0, fmt.Errorf("line %d, %.60q, has no column %q. If the heading is line %d and what stands above it is not data, add --heading-line %[4]d",
					above.number, above.text, o.keyNames()[0], line.number)
			}
		}
		return line, separator, o.checkRivals(line, separator, lines[i+1:])
	}
	first := strings.TrimSpace(string(head[:min(len(head), 200)]))
	if o.HeadingLine > 0 {
		return headLine{}, 0, fmt.Errorf("line %d, which --heading-line names, has no column %q", o.HeadingLine, o.keyNames()[0])
	}
	return headLine{}, 0, fmt.Errorf("the input is not JSON, and as CSV it has no column %q; add a heading such as key,value or name the key's column with --key. It begins %.80q",
		o.keyNames()[0], strings.FieldsFunc(first+"\n ", func(r rune) bool { return r == '\n' || r == '\r' })[0])
}

// isTitle reports whether a line above a heading of so many columns cannot be one of its rows:
// it is empty, is Excel's "sep=" line, or is a single cell where a row has several.
func (l headLine) isTitle(separator rune, columns int) bool {
	cells := l.cells(separator)
	return blank(l.text) || cells != nil && blank(cells...) || l.text == "sep="+string(separator) || len(cells) == 1 && columns > 1
}

// checkRivals looks for a line below that names the key in another column, as the real heading does under a title such as
// "Sorted by,id", or that has more columns than a title such as "ID". Without --key every column's name is checked, so no longer title can pass.
func (o Options) checkRivals(heading headLine, separator rune, below []headLine) error {
	rival := func(line headLine) error {
		return fmt.Errorf("lines %d and %d both name the column %q; say which is the heading, with --heading-line", heading.number, line.number, o.keyNames()[0])
	}
	names := heading.cells(separator)
	for _, line := range below {
		if other, found := line.keySeparator(o.keyNames()); found && len(names) == 1 && len(line.cells(other)) > 1 {
			return rival(line)
		}
	}
	if o.KeyField == "" {
		return nil
	}
	column := slices.IndexFunc(names, func(name string) bool { return sameName(name, o.KeyField) })
	for _, line := range below {
		for i, cell := range line.cells(separator) {
			cell = strings.TrimSpace(cell)
			if i != column && (cell == o.KeyField || cell == strings.TrimSpace(names[column])) {
				return rival(line)
			}
		}
	}
	return nil
}
