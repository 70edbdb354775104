package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/s3store"
)

// Store is what a chain needs of an object store. The methods are those of s3store.Store.
type Store interface {
	Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error)
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
	WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
	Delete(ctx context.Context, paths []string) (failed map[string]error)
}

// A Folder is one shard's chain in one store. It remembers nothing.
type Folder struct {
	Env   chores.Env
	Store Store
	Root  string
	ID    uint64
	Shard uint32
	// GivesUpCommits has LoadAt take a shard for idle before a restore, though nothing shows that it was.
	GivesUpCommits bool
}

// Prefix starts the path of every object of the chains under a root.
func Prefix(root string) string { return root + "/chain/" }

// Prefix starts the path of every object in the folder.
func (f Folder) Prefix() string { return fmt.Sprintf("%s%016x/%d/", Prefix(f.Root), f.ID, f.Shard) }

// OfShard returns the folder of another shard of the same chain.
func (f Folder) OfShard(shard uint32) Folder {
	f.Shard = shard
	return f
}

// IDs returns the ids of the chains under a root, rising.
func IDs(ctx context.Context, store Store, root string) ([]uint64, error) {
	var ids []uint64
	for after := ""; ; {
		page, err := store.List(ctx, Prefix(root), after)
		if err != nil || len(page) == 0 {
			return ids, err
		}
		for _, object := range page {
			folder, rest, _ := strings.Cut(strings.TrimPrefix(object.Path, Prefix(root)), "/")
			_, name, _ := strings.Cut(rest, "/")
			id, _ := strconv.ParseUint(folder, 16, 64)
			after = max(after, object.Path)
			// '0' follows '/', so this passes over the rest of the folder.
			end := Prefix(root) + folder + "0"
			if _, ours := ownerOf(name); ours && folder == fmt.Sprintf("%016x", id) && after < end {
				ids, after = append(ids, id), end
			}
		}
	}
}

// PutClaim begins a turn.
func (f Folder) PutClaim(ctx context.Context, claim Name) error {
	if !claim.Valid() || claim.Number() != 0 {
		return fmt.Errorf("%q is not the name of a claim", claim)
	}
	return f.put(ctx, string(claim), nil)
}

// put writes an object of the chain. After an error that matches s3store.ErrInDoubt, its name must never be written again.
func (f Folder) put(ctx context.Context, object string, data []byte) error {
	return f.Store.Put(freshname.Renaming(ctx), f.Prefix()+object, bytes.NewReader(data), int64(len(data)))
}

// get returns up to limit bytes of an object.
func (f Folder) get(ctx context.Context, object string, limit int64) ([]byte, error) {
	data, err := read(ctx, f.Store, f.Prefix()+object, limit)
	return data, noteAbsence(object, err)
}

// getWhole returns all of an object. If it has the size that is expected, it is read without a copy.
func (f Folder) getWhole(ctx context.Context, object string, expectedBytes int64) ([]byte, error) {
	r, err := f.Store.Get(ctx, f.Prefix()+object, 0, math.MaxInt64)
	if err != nil {
		return nil, noteAbsence(object, err)
	}
	defer r.Close()
	const mostExpected = 64 << 20
	b := bytes.NewBuffer(make([]byte, 0, min(max(expectedBytes, 0), mostExpected)+bytes.MinRead))
	_, err = b.ReadFrom(r)
	return b.Bytes(), noteAbsence(object, err)
}

func read(ctx context.Context, store Store, path string, limit int64) ([]byte, error) {
	r, err := store.Get(ctx, path, 0, limit)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// A Fault is a stray or damaged object in a chain's folder.
type Fault struct { //nolint:errname // It is mostly listed, and seldom returned.
	Path  string
	Cause error
}

// ErrStray is the cause of the Fault of an object that Tamp did not name.
var ErrStray = errors.New("it is no part of the chain")

func (e *Fault) Error() string { return e.Path + ": " + e.Cause.Error() }

func (e *Fault) Unwrap() error { return e.Cause }

// damaged makes a Fault of an error in decoding an object.
func (f Folder) damaged(object string, cause error) error {
	if cause == nil {
		return nil
	}
	if errors.Is(cause, ErrNewer) {
		return fmt.Errorf("%s%s: %w", f.Prefix(), object, cause)
	}
	return &Fault{f.Prefix() + object, fmt.Errorf("it is damaged: %w", cause)}
}

// confirmed reads an object again before it calls that damaged, since the damage may have been done on the way.
func confirmed[T any](read func() (T, error)) (T, error) {
	got, err := read()
	if _, damaged := errors.AsType[*Fault](err); damaged {
		return read()
	}
	return got, err
}

// Delete removes objects, and returns the first failure.
func Delete(ctx context.Context, store Store, paths []string) error {
	failed := store.Delete(ctx, paths)
	for _, path := range paths {
		if failed[path] != nil {
			return failed[path]
		}
	}
	return nil
}
