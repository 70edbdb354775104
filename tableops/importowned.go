package tableops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strings"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/s3store"
)

// A table format keeps files that are no longer its table's beside those that are. After one DELETE, an Iceberg table's data/
// has the old file and its replacement. To import both would bring the deleted rows back, and double the others.

// A tableFormat is known by the records in its table's folder.
type tableFormat struct {
	what string
	// records is a start of their paths within that folder, and record matches the rest of one.
	records string
	record  *regexp.Regexp
}

var anyRecord = regexp.MustCompile(`[^/]$`)

var tableFormats = []tableFormat{
	{"an Iceberg table", "metadata/", regexp.MustCompile(`^[^/]*(\.metadata\.json(\.gz)?|-m\d+\.avro)$|^snap-[^/]*\.avro$|^version-hint\.text$`)},
	{"a Delta table", "_delta_log/", anyRecord},
	{"a Hudi table", ".hoodie/", anyRecord},
	{"a Paimon table", "snapshot/snapshot-", regexp.MustCompile(`^\d+$`)},
	{"the output of a Spark stream", "_spark_metadata/", anyRecord},
}

// These formats keep their records in a database or, as Iceberg may with write.data.path, in an unrelated folder.
// They are known by their files' paths.
var formatsByPath = []struct {
	what string
	file *regexp.Regexp
}{
	{"a transactional Hive table", regexp.MustCompile(`(^|/)(base_\d{7,}|(delete_)?delta_\d{7,}_\d{7,})(_v?\d+)*/`)},
	// Iceberg's libraries name a file by two numbers and a UUID, and Trino by its query and a UUID.
	{"an Iceberg table", regexp.MustCompile(`(^|/)(\d{5}-\d+|\d{8}_\d{6}_\d{5}_[a-z0-9]{5})-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}(-\d+)*(-deletes)?\.parquet$`)},
	{"a DuckLake table", regexp.MustCompile(`(^|/)ducklake-[0-9a-f-]{36}(-delete)?\.parquet$`)},
}

func ownedBy(what, evidence string) error {
	return fmt.Errorf("the folder has files of %s, as %q shows. Some may be dead, so importing them all could double rows and bring back deleted ones. "+
		"Write its current rows to a new folder, or write a manifest of its live files", what, evidence)
}

// ownedByTamp is for a table's folder, which has a merge's inputs beside its outputs, and for one of copies, which has every try.
func ownedByTamp(evidence string) error {
	return fmt.Errorf(`the folder has files of a Tamp table, as %q shows. Some may be dead, so importing them all could double rows and bring back deleted ones. `+
		`Import what "tamp export" writes in that cluster, or write a manifest of the files that you want`, evidence)
}

// A name does not prove that a file is Tamp's: logs/20270110/10/7-web.parquet has the form of one. It counts only if
// the root that it implies has a cluster's chain, or if Tamp wrote the file.

func refuseTampRoots(ctx context.Context, store *s3store.Store, objects []s3store.Entry) error {
	asked := map[string]bool{}
	for _, object := range objects {
		root := path.Dir(path.Dir(path.Dir(object.Path)))
		if asked[root] || !rules.NamedByTamp(object.Path) {
			continue
		}
		asked[root] = true
		if page, err := store.List(ctx, chain.Prefix(root), ""); len(page) > 0 {
			return ownedByTamp(object.Path)
		} else if err != nil && !errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("looking whether %q is the root of a Tamp cluster: %w", root, err)
		}
	}
	return nil
}

var (
	hasUUID = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)
	// Spark keeps the field ids when it copies an Iceberg table's rows to a plain folder.
	sparksName = regexp.MustCompile(`^part-\d{5}-.*[-.]c\d{3}\.`)
)

// isIcebergs knows the files of writers that formatsByPath does not. Iceberg requires field ids, and a name that is never used again.
// Other writers seldom give a file both field ids and a UUID.
func isIcebergs(object s3store.Entry, data io.ReaderAt) bool {
	name := path.Base(object.Path)
	return parquet.IsIcebergs(data, object.Bytes) || hasUUID.MatchString(name) && !sparksName.MatchString(name) && parquet.HasFieldIDs(data, object.Bytes)
}

func isTampsOutput(object s3store.Entry, data io.ReaderAt) bool {
	return rules.NamedByTamp(object.Path) && (parquet.IsTamps(data, object.Bytes) || sstable.IsTamps(data, object.Bytes))
}

// refuseOwnedObject refuses a folder for one object inside it: a table format's record, or a file that is named as one's are.
func refuseOwnedObject(object string) error {
	for _, f := range tableFormats {
		if at := strings.LastIndex("/"+object, "/"+f.records); at >= 0 && f.record.MatchString(object[at+len(f.records):]) {
			return ownedBy(f.what, object)
		}
	}
	if _, isCopy := rules.OriginalOfCopy(object); isCopy {
		return ownedByTamp(object)
	}
	for _, f := range formatsByPath {
		if f.file.MatchString(object) {
			return ownedBy(f.what, object)
		}
	}
	return nil
}

// refuseOwnedFolder looks for a table format's records in every folder above one, which ends with a slash.
//
// Keys that may list only part of the bucket end the search. That is an error only where the folder is named as a table's parts are.
func refuseOwnedFolder(ctx context.Context, store *s3store.Store, folder string) error {
	for folder != "" {
		above, name := path.Split(strings.TrimSuffix(folder, "/"))
		for _, f := range tableFormats {
			// A page is enough, since nearly every object there is a record.
			page, err := store.List(ctx, above+f.records, "")
			if errors.Is(err, fs.ErrPermission) && name != "data" && !strings.Contains(name, "=") {
				return nil
			} else if err != nil {
				return fmt.Errorf("looking whether %q is part of %s: %w", folder, f.what, err)
			}
			for _, object := range page {
				if f.record.MatchString(strings.TrimPrefix(object.Path, above+f.records)) {
					return ownedBy(f.what, object.Path)
				}
			}
		}
		folder = above
	}
	return nil
}
