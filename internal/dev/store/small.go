package store

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/versity/versitygw/backend/posix"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
)

// An object of the store's own bucket is a file, or else is in the database. These rules keep the two as one:
//
//   - The database takes an object only from the front, and only if its key has no file.
//   - Before versitygw changes an object or copies it, that is moved to a file. No object moves the other way, so a read
//     or a listing that looks in the database first, and among the files next, misses nothing.
//   - If a key is in both, the database is right. A power cut may leave it so, in the middle of a move, or by undoing the
//     delete of an earlier file. A delete removes both.

func etagOf(h smalldb.Header) string { return `"` + hex.EncodeToString(h.MD5[:]) + `"` }

func crcOf(h smalldb.Header) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(make([]byte, 0, 4), h.CRC32C))
}

// smallKey returns the key that a path would have in the database, if it could be there.
func (b *backend) smallKey(path string) (key string, ok bool) {
	bucket, key, _ := strings.Cut(path, "/")
	return key, b.small != nil && bucket == b.bucket
}

// putSmall puts an object in the database, or declines to.
func (b *backend) putSmall(path string, h smalldb.Header, data []byte) error {
	key, ok := b.smallKey(path)
	if !ok || b.small.IsCrowded() || !b.changes.beginAlone(path) {
		return errUnusual
	}
	defer b.changes.endAlone(path)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) || !b.small.Admit(int64(len(data))) {
		return errUnusual
	}
	return b.small.Put(key, h, data)
}

// moveLockOf returns the number of the lock that keeps a move of a key apart from another move, and from a delete.
// Deletes share it, and take several in the order of their numbers.
func (b *backend) moveLockOf(key string) int {
	return int(maphash.String(b.seed, key) % uint64(len(b.moving)))
}

// moveToFile returns once a path is not in the database. The caller has begun a change of the path, and holds its folders.
func (b *backend) moveToFile(path string) error {
	key, ok := b.smallKey(path)
	if !ok {
		return nil
	}
	if !b.isSmall(path) {
		// A broken database may have it on disk all the same.
		return b.small.Err()
	}
	lock := &b.moving[b.moveLockOf(key)]
	lock.Lock()
	defer lock.Unlock()
	h, data, found, err := b.small.Get(key)
	if !found || err != nil {
		return err
	}
	if err = writeFile(b.bucket, key, h, data, b.syncStaged); err == nil && b.sync {
		err = b.syncObject(path)
	}
	if err != nil {
		return err
	}
	return b.small.Remove(key)
}

// isSmall reports whether the database has a path's object.
func (b *backend) isSmall(path string) bool {
	key, found := b.smallKey(path)
	if found {
		_, found = b.small.Head(key)
	}
	return found
}

// asFile moves an object out of the database, if it is there.
func (b *backend) asFile(bucket, key string) error {
	if !b.isSmall(bucket + "/" + key) {
		return nil
	}
	return b.publish(&bucket, &key, nil, nil)
}

// removeSmall removes from the database what it has of some paths, whose changes the caller has begun.
func (b *backend) removeSmall(paths []string) error {
	var keys []string
	var locks []int
	for _, path := range paths {
		if key, ok := b.smallKey(path); ok && b.isSmall(path) {
			keys, locks = append(keys, key), append(locks, b.moveLockOf(key))
		}
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(locks)
	for _, number := range slices.Compact(locks) {
		b.moving[number].RLock()
		defer b.moving[number].RUnlock()
	}
	return b.small.Remove(keys...)
}

// stagedPrefix starts the name that writeFile gives a file at first.
const stagedPrefix = "staged-"

// writeFile writes an object as a file in a bucket's folder, as versitygw would have. It calls sync before the file has its name.
func writeFile(bucket, key string, h smalldb.Header, data []byte, sync func(*os.File) error) error {
	staged, err := stageFile(bucket, key, h, data, sync)
	if err != nil {
		return err
	}
	return nameFile(staged, filepath.Join(bucket, key))
}

const folderMode, fileMode = 0o755, 0o644

func stageFile(bucket, key string, h smalldb.Header, data []byte, sync func(*os.File) error) (path string, _ error) {
	staged, err := os.CreateTemp(filepath.Join(bucket, posix.MetaTmpDir), stagedPrefix)
	if err != nil {
		return "", err
	}
	_, err = staged.Write(data)
	attributes := shortAttributes{}.XattrMeta
	if err = errors.Join(err, staged.Chmod(fileMode), os.Chtimes(staged.Name(), h.Modified(), h.Modified()),
		attributes.StoreAttribute(staged, bucket, key, crcAttribute, []byte(crcOf(h))),
		attributes.StoreAttribute(staged, bucket, key, etagAttribute, []byte(etagOf(h)))); err == nil {
		err = sync(staged)
	}
	if err = errors.Join(err, staged.Close()); err != nil {
		_ = os.Remove(staged.Name()) // Otherwise the next start does.
	}
	return staged.Name(), err
}

func nameFile(staged, path string) error {
	err := os.MkdirAll(filepath.Dir(path), folderMode)
	if err == nil {
		err = os.Rename(staged, path)
	}
	if err != nil {
		_ = os.Remove(staged) // Otherwise the next start does.
	}
	return err
}
