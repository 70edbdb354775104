package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkBytes is the length of what runningCheck.next returns.
const checkBytes = len(`,"check":"00000000"}`)

// A runningCheck covers an export's lines so far, so the first that is out of place can be named.
// The order of the lines is the order of the runs, and so decides which value of a key is the newest.
type runningCheck uint32

// next takes a line without its closing brace, and returns what must end it.
func (c *runningCheck) next(line []byte) []byte {
	*c = runningCheck(crc32.Update(uint32(*c), castagnoli, line))
	return fmt.Appendf(nil, `,"check":"%08x"}`, uint32(*c))
}

// verify refuses a line of an export that does not follow from those before it.
func (r *reader) verify(p parsed) error {
	const advice = ". Export it again or, if you changed it on purpose, add --edited"
	if begin := p.line.GetBegin(); begin != 0 {
		r.checked, r.check = begin == version, 0
	}
	switch text := bytes.TrimSpace(p.text); {
	case r.edited || p.line.GetBegin() > version:
	case !r.checked && p.line.GetCheck() != "":
		return errors.New("this line is from an export whose first line is lost" + advice)
	case r.checked && (len(text) < checkBytes || !bytes.HasSuffix(text, r.check.next(text[:len(text)-checkBytes]))):
		return errors.New("the export is not as it was written: this line was changed or moved, or the one before it was lost" + advice)
	}
	return nil
}
