package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
)

// These are in a bucket's folder while it has a database. Its own is made first and removed last.
const (
	// databaseFolder has the small objects.
	databaseFolder = posix.MetaTmpDir + "/small-objects"
	// Releases before the database would serve the bucket without those objects. They take this empty file for
	// a damaged journal, and stop with its name.
	olderReleasesGuard = posix.MetaTmpDir + "/journal-WAS-REPLACED.start-the-newer-tamp-store-once-with--plain-files"
	// This attribute of the bucket's folder shows that a copy has left the database out.
	databaseAttribute = "small-objects"
	// The sixth release set it to the first of these. Its database lacked a census at first, and on a full disk.
	mayLackCensus, hasCensus = "1", "2"
)

// openDatabase makes a bucket's database if it has none.
func openDatabase(bucket string, synced bool, logger *slog.Logger) (*smalldb.DB, error) {
	dir := filepath.Join(bucket, databaseFolder)
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	guard, err := os.OpenFile(filepath.Join(bucket, olderReleasesGuard), os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(guard.Close(), syncPath(dir), syncPath(filepath.Dir(dir)))
	}
	if err != nil {
		return nil, err
	}
	db, err := smalldb.Open(dir, smalldb.Options{NoSync: !synced, Logger: logger, HasCensus: expectsCensus(bucket)})
	if err != nil || attributeOf(bucket) == hasCensus {
		return db, err
	}
	err = errors.Join(syncPath(dir), meta.XattrMeta{}.StoreAttribute(nil, bucket, "", databaseAttribute, []byte(hasCensus)), syncPath(bucket))
	if err != nil && (attributeOf(bucket) == "" || !smalldb.IsFull(err)) {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func attributeOf(bucket string) string {
	value, _ := meta.XattrMeta{}.RetrieveAttribute(nil, bucket, "", databaseAttribute)
	return string(value)
}

// expectsCensus also holds for segments in a bucket with no attribute, since "cp -a" sets a folder's attributes last.
func expectsCensus(bucket string) bool {
	mark := attributeOf(bucket)
	return mark == hasCensus || mark != mayLackCensus && smalldb.HasSegments(filepath.Join(bucket, databaseFolder))
}

// settleDatabases checks that no bucket has lost its database, and turns each into files, except that of one bucket.
func settleDatabases(except string, logger *slog.Logger) error {
	buckets, err := os.ReadDir(".")
	for _, entry := range buckets {
		bucket := entry.Name()
		dir := filepath.Join(bucket, databaseFolder)
		switch _, absent := os.Stat(dir); {
		case gone(absent) && attributeOf(bucket) != "":
			return fmt.Errorf("the folder %s is missing, and the bucket's small objects were in it; put it back. To start without them, make that folder, with only an empty file named \"census\" in it", dir)
		case absent == nil && bucket != except:
			logger.Info("moving small objects from their database to files", "bucket", bucket)
			if err := MakePlain(bucket, true, logger); err != nil {
				return fmt.Errorf("moving the small objects of %s to files: %w; the database still has them all", bucket, err)
			}
		}
	}
	return err
}

// MakePlain moves all the objects of a bucket's folder, which no store has open, to files. It then removes the database.
func MakePlain(bucket string, synced bool, logger *slog.Logger) error {
	dir := filepath.Join(bucket, databaseFolder)
	if _, err := os.Stat(dir); gone(err) {
		return nil
	}
	// Where no call syncs a whole file system, each file is synced.
	together := runtime.GOOS == "linux"
	written, batch := newFolders(), &stagedFiles{bucket: bucket}
	err := eachSmallObject(bucket, logger, func(key string, h smalldb.Header, data []byte) error {
		if !synced {
			return writeFile(bucket, key, h, data, noSync)
		} else if together {
			return batch.add(key, h, data)
		}
		path := filepath.Join(bucket, key)
		if err := writeFile(bucket, key, h, data, (*os.File).Sync); err != nil {
			return err
		}
		return errors.Join(syncPath(filepath.Dir(path)), written.syncNames(path))
	})
	if err == nil && together && synced {
		if err = batch.name(); err == nil {
			err = syncFileSystem(bucket)
		}
	}
	if err != nil {
		return err
	}
	if err := (meta.XattrMeta{}).DeleteAttribute(bucket, "", databaseAttribute); err != nil && !errors.Is(err, meta.ErrNoSuchKey) {
		return err
	}
	// A database that is half removed must not be opened, so it first takes a name that every start clears away.
	scrap := filepath.Join(bucket, posix.MetaTmpDir, stagedPrefix+"database")
	if err := errors.Join(syncPath(bucket), unlink(filepath.Join(bucket, olderReleasesGuard))); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(dir, scrap), syncPath(filepath.Dir(dir))); err != nil {
		return err
	}
	return os.RemoveAll(scrap)
}

// stagedFiles are written, and get their names only after one sync of them all. A power cut could otherwise leave a name with no bytes.
type stagedFiles struct {
	bucket       string
	keys, staged []string
}

func (s *stagedFiles) add(key string, h smalldb.Header, data []byte) error {
	const most = 4096
	staged, err := stageFile(s.bucket, key, h, data, noSync)
	if err != nil {
		return err
	}
	if s.keys, s.staged = append(s.keys, key), append(s.staged, staged); len(s.keys) < most {
		return nil
	}
	return s.name()
}

// syncStaged is a variable so that a test can tell what a power cut would keep.
var syncStaged = syncFileSystem

func (s *stagedFiles) name() error {
	err := syncStaged(s.bucket)
	for i := 0; i < len(s.keys) && err == nil; i++ {
		err = nameFile(s.staged[i], filepath.Join(s.bucket, s.keys[i]))
	}
	s.keys, s.staged = nil, nil
	return err
}

func noSync(*os.File) error { return nil }

// CopyDatabase gives another bucket's folder the small objects of one whose store is stopped or paused. It syncs nothing.
func CopyDatabase(from, to string) error {
	return smalldb.Copy(filepath.Join(from, databaseFolder), filepath.Join(to, databaseFolder))
}

func eachSmallObject(bucket string, logger *slog.Logger, visit func(key string, h smalldb.Header, data []byte) error) error {
	db, err := smalldb.Open(filepath.Join(bucket, databaseFolder), smalldb.Options{ReadOnly: true, Logger: logger, HasCensus: expectsCensus(bucket)})
	if err != nil {
		return err
	}
	defer db.Close()
	for key, _, more := db.First(""); more; key, _, more = db.First(key + "\x00") {
		h, data, _, err := db.Get(key)
		if err == nil {
			err = visit(key, h, data)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}
