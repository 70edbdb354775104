package tableops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops/internal/verify"
	"github.com/quarrystone/tamp/worker"
)

func noSoundCopy(old *tampv1.File, err error) error {
	return fmt.Errorf("nothing was changed: there is no sound copy of %q: %w", old.Path, err)
}

// judgeCopy is given a file that was made from a local one, or with "" from the old object.
func (o ReplaceOptions) judgeCopy(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, run *tampv1.Run, old, file *tampv1.File, local string) error {
	err := checkCopy(ctx, store, spec, old, file)
	if err == nil && local != "" && spec.Format == parquet.Name && !sameBytes(old, file) {
		err = checkFit(ctx, store, spec, run, file)
	}
	if err != nil {
		return noSoundCopy(old, err)
	}
	if local == "" || o.TrustCopies {
		return nil
	}
	doubt := doubtAbout(spec, old, file)
	if doubt == weakChecksum && hasSoundTwin(ctx, store, old, file) {
		return nil
	}
	if doubt == "" {
		if doubt, err = doubtAboutOrder(ctx, store, spec, old, file); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	if doubt != "" {
		return markf(ErrUnprovenCopy, "nothing was changed: nothing shows that %s has the rows of %q, since %s", local, old.Path, doubt)
	}
	return nil
}

// checkCopy has only the size to go by in a format that is not built in.
func checkCopy(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, old, file *tampv1.File) error {
	if f, notBuiltIn := builtin.Of(spec); notBuiltIn == nil {
		err := verify.Contents(ctx, store, f, spec, file)
		if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
			return bad.Err
		}
		return err
	}
	if file.Bytes != old.Bytes {
		return fmt.Errorf("it has %d bytes, not %d, and its format is not built in, so its rows cannot be checked", file.Bytes, old.Bytes)
	}
	return nil
}

// checkFit holds a Parquet copy to its cell and to the table's columns as they are. A digest leaves out what the stored
// values mean, such as a sign or a decimal's scale, and columns of only nulls.
func checkFit(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, run *tampv1.Run, file *tampv1.File) error {
	inspector, size := newInspector(store, spec), int64(file.Bytes)
	if _, err := inspector.inspect(ctx, file.Path, size, func(object io.ReaderAt) error { return parquet.CheckRun(ctx, spec, object, size, run) }); err != nil {
		return err
	}
	has, err := columns.Load(spec)
	if err != nil || len(has.Columns) == 0 {
		return err
	}
	wider, err := inspector.widened()
	if err != nil {
		return err
	}
	needs, err := columns.LoadDeclaration(wider)
	if err != nil {
		return err
	}
	for _, needed := range needs.Columns {
		switch declared := has.Column(needed.Name); {
		case declared == nil:
			return fmt.Errorf("it has column %q, which the table lacks", needed.Name)
		case declared.Text() != needed.Text():
			return fmt.Errorf("its column %q does not have the table's type, %s", needed.Name, declared.Text())
		}
	}
	if needs.Evolved && !has.Evolved {
		return errors.New(`its columns do not have just the types that "tamp table schema" shows`)
	}
	return nil
}

// doubtAbout says why a copy that has passed checkCopy could still hold other rows, or nothing if it cannot.
func doubtAbout(spec *tampv1.TableSpec, old, file *tampv1.File) string {
	_, notBuiltIn := builtin.Of(spec)
	// A digest says nothing of types, so in Parquet it shows little unless the table declares them.
	declared, err := columns.Parse(spec.FormatOptions)
	typed := spec.Format != parquet.Name || err == nil && len(declared.Columns) > 0
	switch schema, err := columns.Load(spec); {
	case spec.Format == parquet.Name && err == nil && schema.Evolved && !sameBytes(old, file):
		return "its bytes differ, and the table's files have several types, which a digest does not show"
	case notBuiltIn == nil && typed && (old.Digest != nil || old.ColumnDigest != nil):
		return ""
	case old.Checksum == nil:
		return "the old file has no digest that can be checked here, and no checksum"
	case !sameBytes(old, file):
		return "its bytes differ, and the old file has no digest that can be checked here"
	case notBuiltIn != nil:
		return weakChecksum
	}
	return ""
}

// No built-in format is such a one: an sstable masks the CRC32C of its blocks.
const weakChecksum = "there is only its checksum to go by, which other rows have too in a format whose blocks end with their own"

// hasSoundTwin reports whether the old object can still be read, and has just the copy's bytes.
func hasSoundTwin(ctx context.Context, store worker.Store, old, file *tampv1.File) bool {
	gets, copyErr := hashOf(ctx, store, file)
	if local, ok := store.(localCopy); ok {
		store = local.Store
	}
	has, err := hashOf(ctx, store, old)
	return err == nil && copyErr == nil && has == gets
}

func sameBytes(old, file *tampv1.File) bool {
	return old.Checksum != nil && old.GetChecksum() == file.GetChecksum() && old.Bytes == file.Bytes
}

// doubtAboutOrder is for a copy that has the old file's digest, which is the same for its rows in any order.
func doubtAboutOrder(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, old, file *tampv1.File) (doubt string, _ error) {
	if sameBytes(old, file) || spec.MergeRule != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return "", nil
	}
	f, err := builtin.Of(spec)
	if err != nil {
		return "", err
	}
	var lastKey []byte
	var lastHash, rows uint64
	err = format.Scan(ctx, store, f, spec, []*tampv1.Run{{Files: []*tampv1.File{file}}}, func(_ *tampv1.Run, row *format.Row) error {
		hash := row.Hash()
		if rows > 0 && hash != lastHash && bytes.Equal(row.Key, lastKey) {
			doubt = "its bytes differ, and a digest does not show the order of rows with equal keys"
		}
		lastKey, lastHash, rows = append(lastKey[:0], row.Key...), hash, rows+1
		return nil
	})
	return doubt, err
}
