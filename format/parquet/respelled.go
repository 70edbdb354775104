package parquet

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// RestoreNames is for a file of an Iceberg engine's, which spells each name as Avro allows. If that has changed any, it writes
// a copy with the table's names, which is fit only to be converted. Otherwise it writes nothing.
func (w *Writer) RestoreNames(to io.Writer, file io.ReaderAt, size int64) error {
	respelled := map[int32]string{}
	for _, c := range w.table.Columns {
		c.Walk(func(_ string, f *columns.Field) {
			if avroName(f.Name) != f.Name {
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
		if e := &metadata.Schema[i]; e.FieldID.Valid && respelled[e.FieldID.V] != "" && e.Name == avroName(respelled[e.FieldID.V]) {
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

func avroName(name string) string {
	var spelled strings.Builder
	for i, r := range name {
		switch {
		case i == 0 && unicode.IsDigit(r):
			fmt.Fprintf(&spelled, "_%c", r)
		case r == '_', unicode.IsLetter(r), unicode.IsDigit(r):
			spelled.WriteRune(r)
		default:
			fmt.Fprintf(&spelled, "_x%X", r)
		}
	}
	return spelled.String()
}
