package parquet

import (
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// RestoreNames is for a file of an Iceberg engine's, which spells each name as Avro allows. If that has changed any, it writes
// a copy with the table's names, which is fit only to be converted. Otherwise it writes nothing.
func (w *Writer) RestoreNames(to io.Writer, file io.ReaderAt, size int64) error {
	respelled := map[int32]string{}
	for _, c := range w.table.Columns {
		c.Walk(func(_ string, f *columns.Field) {
			if !plainName.MatchString(f.Name) {
				respelled[f.ID] = f.Name
			}
		})
	}
	if len(respelled) == 0 {
		return nil
	}
	metadata, err := readFooter(file, size)
	if err != nil {
		return err
	}
	changed := false
	for i := range metadata.Schema {
		if e := &metadata.Schema[i]; e.FieldID.Valid && respelled[e.FieldID.V] != e.Name && isRespelling(e.Name, respelled[e.FieldID.V]) {
			e.Name, changed = respelled[e.FieldID.V], true
		}
	}
	if !changed {
		return nil
	}
	metadata.KeyValues = nil // An Arrow schema there has the other names.
	encoded, err := column.Marshal(metadata)
	if err != nil {
		return err
	}
	var trailer [trailerBytes]byte
	if err := column.ReadAt(file, trailer[:], size-int64(trailerBytes)); err != nil {
		return err
	}
	if _, err := io.Copy(to, io.NewSectionReader(file, 0, size-int64(trailerBytes)-int64(binary.LittleEndian.Uint32(trailer[:])))); err != nil {
		return err
	}
	_, err = to.Write(append(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))), magic...))
	return err
}

// isRespelling reports whether an engine may have written a name so. Each character is kept, or is _x and its code in hex,
// and a digit at the start follows an underscore. Libraries differ in which characters they keep, and Java writes the two
// halves of one beyond U+FFFF.
func isRespelling(spelled, name string) bool {
	for i, r := range name {
		high, low := utf16.EncodeRune(r)
		forms := []string{fmt.Sprintf("_x%X_x%X", high, low), fmt.Sprintf("_x%X", r), string(r)}
		if i == 0 && unicode.IsNumber(r) {
			forms = append(forms, "_"+string(r))
		}
		at := slices.IndexFunc(forms, func(form string) bool { return strings.HasPrefix(spelled, form) })
		if r == '_' { // It is always kept, also before what looks like a code.
			at = 2
		}
		var found bool
		if spelled, found = strings.CutPrefix(spelled, forms[max(at, 0)]); !found {
			return false
		}
	}
	return spelled == ""
}

// Every engine keeps such a name.
var plainName = regexp.MustCompile(`^[A-Za-z_]\w*$`)
