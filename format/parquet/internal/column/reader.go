package column

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	footer "github.com/parquet-go/parquet-go/format"
)

// A Reader reads the rows of one chunk after another, and reuses its memory. It holds a dictionary and one page.
//
// The texts that it gives stay valid until Recycle.
type Reader struct {
	// MaxItems, unless it is 0, is the most that Read lets a vector have. A few bytes can encode a list of any length.
	MaxItems int
	// While NotesPages is set, Read adds to Pages those that it begins. The leaf must not be in a list.
	NotesPages bool
	Pages      []StoredPage
	// Sparse is set, before a chunk is opened, if that will be read by ReadPresent and not by Read.
	Sparse bool
	// Uncut is set to get small integers as they are stored. Otherwise the reader applies [Leaf.Cut].
	Uncut bool

	leaf  *Leaf
	pages pageSource
	// The current page's header is at pageOffset. It has items items, of which read have been given out.
	pageOffset               int64
	items, read              int
	definitions, repetitions []byte
	values                   valueReader
	// With hasPlaces, definitions has only the levels that are not 0. places has their items, of which placesRead have been given out.
	hasPlaces  bool
	places     []int32
	placesRead int
	// skipped says that the page at first, which may be a dictionary, was passed over.
	skipped bool
	first   int64
}

// ErrTooManyItems is no fault of the file's.
var ErrTooManyItems = errors.New("its lists are too long for this worker's memory budget")

var errFewerRows = errors.New("it has fewer rows than its row group")

// Open starts on a chunk.
func (r *Reader) Open(leaf *Leaf, file io.ReaderAt, chunk *footer.ColumnMetaData) error {
	if chunk.Type != leaf.Type {
		return fmt.Errorf("it is %v in the schema, but %v in a row group", leaf.Type, chunk.Type)
	}
	r.leaf, r.items, r.read = leaf, 0, 0
	r.pages.open(file, chunk)
	r.first, r.skipped = r.pages.next, false
	r.values.open(leaf)
	return nil
}

// OrderTexts has the reader give the entries of each dictionary what [Text.Follows] needs.
func (r *Reader) OrderTexts() { r.values.ordersTexts = true }

// LongestText returns a length that no text so far has exceeded.
func (r *Reader) LongestText() int { return r.values.longest }

// Recycle lets the reader reuse the memory of the texts that it has given.
func (r *Reader) Recycle() { r.values.recycle() }

// Forget leaves the memory of the texts that were given to the garbage collector. Call it in place of Recycle while
// some may still be in use.
func (r *Reader) Forget() { r.values.forget() }

// A Position is a place between two rows of a chunk.
type Position struct {
	// Page is the offset of a page's header, and Items the number of its items that come before.
	Page  int64
	Items int
}

// Position returns the place of the next row.
func (r *Reader) Position() Position {
	if r.read == r.items {
		return Position{Page: r.pages.next}
	}
	return Position{r.pageOffset, r.read}
}

// MoveTo moves a reader that was just opened.
func (r *Reader) MoveTo(to Position) error {
	if to.Page < r.pages.next || to.Page > r.pages.end {
		return errors.New("its page index points outside its chunk")
	}
	r.skipped = r.pages.next < to.Page
	r.pages.next = to.Page
	if to.Items == 0 {
		return nil
	}
	_, err := r.fill()
	var skipped Vector
	for err == nil && r.read < min(to.Items, r.items) {
		skipped.Reset()
		if n := min(to.Items, r.items, r.read+4096) - r.read; r.Sparse {
			err = r.ReadPresent(&skipped, new([]uint16), 0, n)
		} else {
			err = r.readItems(&skipped, n)
		}
	}
	return err
}

// Read appends that many rows to v.
func (r *Reader) Read(v *Vector, rows int) error {
	// A row of a list may go on in the next page, so it is whole only once the row after it, or the end, is seen.
	for begun := 0; begun < rows || r.leaf.MaxRepetition > 0 && rows > 0; {
		more, err := r.fill()
		if err != nil {
			return err
		}
		if !more && begun < rows {
			return errFewerRows
		}
		if !more {
			return nil
		}
		if r.NotesPages && r.read == 0 {
			r.notePage(v.Len())
		}
		n := min(rows-begun, r.items-r.read)
		starts := n
		if r.leaf.MaxRepetition > 0 {
			if begun == 0 && r.repetitions[r.read] != 0 {
				return errors.New("it starts in the middle of a row")
			}
			n, starts = itemsOfRows(r.repetitions[r.read:], rows-begun)
		}
		if r.MaxItems > 0 && v.Len()+n > r.MaxItems {
			return ErrTooManyItems
		}
		if err := r.readItems(v, n); err != nil {
			return err
		}
		if r.read < r.items {
			return nil
		}
		begun += starts
	}
	return nil
}

// itemsOfRows returns how many items come before the start of row number rows, and how many rows start in them.
func itemsOfRows(repetitions []byte, rows int) (items, starts int) {
	// Each row has an item, so as many items as there are rows to go can be counted at once.
	for starts < rows && items < len(repetitions) {
		end := min(items+rows-starts, len(repetitions))
		items, starts = end, starts+bytes.Count(repetitions[items:end], []byte{0})
	}
	if next := bytes.IndexByte(repetitions[items:], 0); next >= 0 {
		return items + next, starts
	}
	return len(repetitions), starts
}

// CheckEnd fails if the chunk has more rows.
func (r *Reader) CheckEnd() error {
	more, err := r.fill()
	if more {
		return errors.New("it has more rows than its row group")
	}
	return err
}

// fill reports whether an item is unread, once it has moved to a page that has one.
func (r *Reader) fill() (bool, error) {
	for r.read == r.items && r.pages.more() {
		offset := r.pages.next
		err := r.pages.readHeader()
		n, encoding := r.pages.values()
		switch {
		case err != nil:
		case r.skipped && isCoded(encoding):
			err = r.readSkippedDictionary()
			r.pages.next = offset
		case r.pages.header.Type == footer.DictionaryPage:
			err = r.values.readDictionary(&r.pages)
		case n > 0:
			r.pageOffset = offset
			err = r.readPage()
		}
		if err != nil {
			return false, err
		}
	}
	return r.read < r.items, nil
}

// readSkippedDictionary waits until a page needs it, since a chunk's later pages often do without.
func (r *Reader) readSkippedDictionary() error {
	r.pages.next, r.skipped = r.first, false
	if err := r.pages.readHeader(); err != nil || r.pages.header.Type != footer.DictionaryPage {
		return err
	}
	return r.values.readDictionary(&r.pages)
}

func (r *Reader) readPage() error {
	page, err := r.pages.readBody(r.values.newPage())
	if err != nil {
		return err
	}
	n, encoding := r.pages.values()
	v1, v2 := &r.pages.header.DataPageHeader.V, &r.pages.header.DataPageHeaderV2.V
	page, err = r.readLevels(&r.repetitions, page, r.leaf.MaxRepetition, v1.RepetitionLevelEncoding, v2.RepetitionLevelsByteLength)
	if err != nil {
		return err
	}
	page, err = r.readLevels(&r.definitions, page, r.leaf.MaxDefinition, v1.DefinitionLevelEncoding, v2.DefinitionLevelsByteLength)
	if err != nil {
		return err
	}
	// Nulls are counted from the levels, since pyarrow's count in the header is wrong for a struct in a list.
	present := n
	if r.leaf.MaxDefinition > 0 {
		present = bytes.Count(r.definitions, []byte{r.leaf.MaxDefinition})
	}
	if err := r.values.start(page, encoding, present); err != nil {
		return err
	}
	r.items, r.read = n, 0
	return nil
}

// readLevels decodes one kind of level from the start of a page, and returns the rest of the page.
func (r *Reader) readLevels(levels *[]byte, page []byte, most byte, v1Encoding footer.Encoding, v2Length int32) ([]byte, error) {
	length := int(v2Length)
	if r.pages.header.Type == footer.DataPage && most > 0 {
		if v1Encoding != footer.RLE {
			return nil, fmt.Errorf("its levels have the encoding %v: %w", v1Encoding, errors.ErrUnsupported)
		}
		if len(page) < 4 {
			return nil, errHybrid
		}
		length, page = int(binary.LittleEndian.Uint32(page)), page[4:]
	}
	if length > len(page) {
		return nil, errHybrid
	}
	if most == 0 {
		*levels = (*levels)[:0]
		return page[length:], nil
	}
	n, _ := r.pages.values()
	if r.hasPlaces = r.Sparse && r.decodeSparseLevels(page[:length], n); r.hasPlaces {
		return page[length:], nil
	}
	return page[length:], decodeLevels(levels, page[:length], n, most)
}

// readItems appends the current page's next n items.
func (r *Reader) readItems(v *Vector, n int) error {
	levels := (&Vector{Definitions: r.definitions, Repetitions: r.repetitions}).Slice(r.read, r.read+n)
	v.Append(levels)
	r.read += n
	return r.readValues(v, levels.Definitions, n)
}

// readValues appends the slots of n items that have these levels.
func (r *Reader) readValues(v *Vector, definitions []byte, n int) error {
	present := n - (&Vector{Definitions: definitions}).Nulls(r.leaf)
	if r.leaf.HasTexts() {
		slots := Extend(&v.Texts, n)
		err := r.values.readTexts(slots[n-present:])
		spread(slots, present, definitions, r.leaf.MaxDefinition, NoText)
		return err
	}
	slots := Extend(&v.Numbers, n)
	err := r.values.readNumbers(slots[n-present:])
	if !r.Uncut {
		r.leaf.Cut(slots[n-present:])
	}
	spread(slots, present, definitions, r.leaf.MaxDefinition, 0)
	return err
}

// spread moves the last present values of slots forward to their items' places, and puts null in the others.
func spread[T any](slots []T, present int, definitions []byte, most byte, null T) {
	from := len(slots) - present
	if from == 0 {
		return
	}
	i := 0
	for ; from < len(slots); i++ {
		value, has := slots[from], definitions[i] == most
		if !has {
			value = null
		}
		slots[i] = value
		from += One(has)
	}
	Fill(slots[i:], null)
}
