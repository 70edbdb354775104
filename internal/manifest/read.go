// Package manifest reads and writes the JSON Lines form of tables and their runs, which docs/adopting.md describes.
package manifest

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Version 1 had no checks.
	version = 2
	// Well above the JSON of the largest run that a table takes.
	maxLineBytes = 32 << 20
	chunkBytes   = 1 << 20
)

// A Table is all that a manifest says of one table.
type Table struct {
	Name string
	// Each is nil if the manifest has none.
	Spec      *tampv1.TableSpec
	Retention *tampv1.Retention
	Joining   *tampv1.Joining
	Sequences []*tampv1.Sequence
	// WindowSeconds is the length that a retention gives, even one that is off.
	WindowSeconds uint64
	// WasRunning is set if the retention is paused only because the manifest is a backup's.
	WasRunning bool
	// Borrowed is as in an ImportRequest.
	Borrowed *bool
	// OffsetsInDoubt is too.
	OffsetsInDoubt bool
	// Whole is set if the manifest is an export, and so has all the runs that the table had.
	Whole bool
	// Folder is set if it was made from a folder's files, of which only their names, and only with NewestByName, say which is newer.
	Folder, NewestByName bool
	// The first that names the table.
	Line int
	// In the manifest's order.
	Runs []Run
}

type reader struct {
	root   string
	number int
	// The line of a begin that has no end yet, or 0.
	begun int
	// begin is the last such line.
	begin *Line
	// checked is set between a begin and its end, if their lines must have the right checks.
	checked, edited bool
	check           runningCheck
	tables          []*Table
	byName          map[string]*Table
	// The line of each path, by the hash that the cluster also uses.
	paths map[uint64]int
	spool *spool
}

// Read reads a whole manifest, and checks all that it can without a cluster, whose root it is given.
// An error names the line. With edited, an export's lines need not be as they were written.
func Read(from io.Reader, root string, edited bool) ([]*Table, error) {
	r := &reader{root: root, edited: edited, byName: map[string]*Table{}, paths: map[uint64]int{}, spool: &spool{}}
	lines := bufio.NewScanner(transform.NewReader(from, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	lines.Split(scanLine)
	var chunk []parsed
	for size, more := 0, true; more; {
		more = lines.Scan()
		if more {
			chunk, size = append(chunk, parsed{text: bytes.Clone(lines.Bytes())}), size+len(lines.Bytes())+1
		}
		if !more || size >= chunkBytes {
			if err := r.addAll(chunk); err != nil {
				return nil, err
			}
			chunk, size = chunk[:0], 0
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d is over %d bytes long: give one run a line", r.number+1, maxLineBytes)
	case err != nil:
		return nil, fmt.Errorf("line %d: %w", r.number+1, err)
	case r.begun != 0:
		return nil, r.cutShort()
	}
	return r.tables, nil
}

// scanLine also ends a line at a carriage return that stands alone.
func scanLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	advance, line, err = bufio.ScanLines(data, atEOF)
	searched := line
	if advance == 0 && len(data) > 0 {
		searched = data[:len(data)-1] // The last byte may be the first half of a CRLF.
	}
	if i := bytes.IndexByte(searched, '\r'); i >= 0 {
		return i + 1, data[:i], nil
	}
	return advance, line, err
}

func (r *reader) cutShort() error {
	return fmt.Errorf(`the manifest that begins on line %d has no {"end":true}, so it was cut short: export it again`, r.begun)
}

// A parsed is a line. One that is blank has neither a Line nor an error.
type parsed struct {
	text []byte
	line *Line
	err  error
}

// addAll parses on every core, since that is most of an import's time.
func (r *reader) addAll(chunk []parsed) error {
	var parsers sync.WaitGroup
	for share := range slices.Chunk(chunk, len(chunk)/runtime.GOMAXPROCS(0)+1) {
		parsers.Go(func() {
			for i := range share {
				if p := &share[i]; len(bytes.TrimSpace(p.text)) > 0 {
					p.line = &Line{}
					p.err = explain(protojson.Unmarshal(p.text, p.line))
				}
			}
		})
	}
	parsers.Wait()
	for _, p := range chunk {
		r.number++
		if p.line != nil && p.err == nil {
			p.err = r.verify(p)
			if p.err == nil {
				p.err = r.add(p.line)
			}
		}
		if p.err != nil {
			return fmt.Errorf("line %d: %w", r.number, p.err)
		}
	}
	return nil
}

func (r *reader) add(line *Line) error {
	kinds := 0
	isState := line.GetSequence() != nil || line.GetRetention() != nil || line.GetJoining() != nil
	isRun := line.GetTable() != "" && !isState || len(line.GetFiles()) > 0 || line.GetPartition() != "" || line.GetWindow() != 0
	for _, is := range [...]bool{isRun, isState, line.GetSpec() != nil, line.GetBegin() != 0, line.GetEnd()} {
		if is {
			kinds++
		}
	}
	switch {
	case kinds != 1:
		return errors.New(`a line is either a run, {"table":…,"files":[…]}, or a table's spec, {"spec":{…}}`)
	case line.Borrowed != nil && line.GetSpec() == nil:
		return errors.New(`"borrowed" is said of a whole table, on the line of its spec`)
	case line.GetOffsetsInDoubt() && line.GetSpec() == nil:
		return errors.New(`"offsets_in_doubt" is said of a whole table, on the line of its spec`)
	case isRun:
		return r.addRun(line)
	case isState:
		return r.addState(line)
	case line.GetSpec() != nil:
		return r.addSpec(line)
	case line.GetEnd() && r.begun == 0 && !r.edited:
		return errors.New("the manifest ends here, but its beginning is lost: export it again")
	case line.GetEnd():
		r.begun, r.checked = 0, false
	case line.GetBegin() > version:
		return fmt.Errorf("the manifest has version %d, and this release reads up to %d: upgrade tamp", line.GetBegin(), version)
	case r.begun != 0:
		return r.cutShort()
	default:
		r.begun, r.begin = r.number, line
	}
	return nil
}

// The parser sees one line at a time, so its own line number would mislead.
var parserPosition = regexp.MustCompile(`^proto:[\s\pZ]*(syntax error )?(\(line \d+:\d+\): )?`)

func explain(err error) error {
	if err == nil {
		return nil
	}
	cause := parserPosition.ReplaceAllString(err.Error(), "")
	switch lower := strings.ToLower(cause); {
	case strings.Contains(lower, "unknown field") && strings.Contains(lower, "key"):
		return fmt.Errorf("%s: say how a key is spelled, with min_key_text and max_key_text, or min_key_base64 and max_key_base64", cause)
	case strings.Contains(lower, "field"):
		return errors.New(cause)
	}
	return fmt.Errorf("%s: a manifest is UTF-8, with one whole JSON object on each line", cause)
}

func (r *reader) table(name string) (*Table, error) {
	t := r.byName[name]
	if t == nil {
		if err := rules.CheckTableName(name); err != nil {
			return nil, err
		}
		t = &Table{Name: name, Line: r.number}
		if r.begun != 0 {
			t.Whole, t.Folder, t.NewestByName = !r.begin.GetFolder(), r.begin.GetFolder(), r.begin.GetNewestByName()
		}
		r.byName[name], r.tables = t, append(r.tables, t)
	}
	return t, nil
}

func (r *reader) addSpec(line *Line) error {
	spec, borrowed := line.GetSpec(), line.Borrowed
	if err := catalog.CheckCommand(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}); err != nil {
		return err
	}
	t, err := r.table(spec.GetName())
	if err != nil {
		return err
	}
	if t.Spec != nil && !proto.Equal(t.Spec, spec) {
		return fmt.Errorf("table %q already has another spec", t.Name)
	}
	t.Spec, t.OffsetsInDoubt = spec, t.OffsetsInDoubt || line.GetOffsetsInDoubt()
	if borrowed != nil && (t.Borrowed == nil || *borrowed) {
		t.Borrowed = borrowed
	}
	return nil
}

func (r *reader) addState(line *Line) error {
	t, err := r.table(line.GetTable())
	if err != nil {
		return err
	}
	t.WindowSeconds = cmp.Or(line.GetRetention().GetWindowSeconds(), t.WindowSeconds)
	if line.GetRetention().GetSeconds() != 0 {
		t.Retention, t.WasRunning = line.GetRetention(), line.GetWasRunning()
	}
	t.Joining = cmp.Or(line.GetJoining(), t.Joining)
	if err := rules.CheckJoining(line.GetJoining()); err != nil {
		return err
	}
	if s := line.GetSequence(); s != nil {
		t.Sequences = append(t.Sequences, s)
		return rules.CheckSequence(s)
	}
	return nil
}

func (r *reader) addRun(line *Line) error {
	t, err := r.table(line.GetTable())
	if err != nil {
		return err
	}
	run := &tampv1.Run{Partition: line.GetPartition(), Window: line.GetWindow(), WindowSeconds: line.GetWindowSeconds()}
	for _, o := range line.GetFiles() {
		if o.GetMin() == nil || o.GetMax() == nil {
			return fmt.Errorf("%q lacks its key range: give min_key_text and max_key_text, or min_key_base64 and max_key_base64", o.GetPath())
		}
		hash := xxhash.Sum64String(o.GetPath())
		if first, ok := r.paths[hash]; ok {
			return fmt.Errorf("%q is also on line %d, and a path is imported only once", o.GetPath(), first)
		}
		r.paths[hash] = r.number
		run.Files = append(run.Files, &tampv1.File{
			Path: o.GetPath(), Bytes: o.GetBytes(), Rows: o.GetRows(), Digest: o.Digest, Blob: o.GetBlobBase64(),
			Checksum: o.Checksum, ColumnDigest: o.ColumnDigest, Tombstones: o.Tombstones, Bounds: o.GetBoundsBase64(),
			MinKey: append(o.GetMinKeyBase64(), o.GetMinKeyText()...), MaxKey: append(o.GetMaxKeyBase64(), o.GetMaxKeyText()...),
		})
	}
	added, err := r.spool.add(r.number, run)
	t.Runs = append(t.Runs, added)
	return cmp.Or(rules.CheckImportedRun(run), rules.CheckOutsideRoot(r.root, run), err)
}
