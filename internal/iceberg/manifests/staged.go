package manifests

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/avro"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// StagingFolder is the one in an edition's in which engines write. It is the table's location, as they know it.
const StagingFolder = "staging"

// A commit has no more files.
const maxStagedFiles = 10_000

// ErrRefused is the cause of a failure that is the engine's own.
var ErrRefused = errors.New("the append is refused")

// Staged is what an engine has written for an append. Tamp's keys reach further than the engine's may, so it reads only the table's own staging folders.
type Staged struct {
	Bucket
	Root  string
	Table *tampv1.Table
	// Files has the path, the bytes and the rows that the engine gives for each.
	Files []*tampv1.File
	seen  map[string]bool
}

func (s *Staged) pathOf(address any) (string, error) {
	text, _ := address.(string)
	path, inBucket := strings.CutPrefix(text, s.Address(""))
	edition, inEdition := rules.ParseEditionPath(s.Root, path)
	rest, inStaging := strings.CutPrefix(path, edition.Folder(s.Root)+StagingFolder)
	switch {
	case !inBucket, !inEdition, !inStaging, uint64(edition.Table) != s.Table.GetId(), edition.Incarnation != s.Table.GetIncarnation(),
		!strings.HasPrefix(rest, "/"), strings.Contains(strings.ReplaceAll(rest, `\`, "/")+"/", "/../"):
		return "", fmt.Errorf("%w: %.300q is outside the table's location", ErrRefused, text)
	case s.seen[path]:
		return "", fmt.Errorf("%w: it names %.300q twice", ErrRefused, text)
	case len(s.Files) >= maxStagedFiles, len(s.seen) >= 3*maxStagedFiles:
		return "", fmt.Errorf("%w: it has over %d files, which is the limit", ErrRefused, maxStagedFiles)
	case s.seen == nil:
		s.seen = map[string]bool{}
	}
	s.seen[path] = true
	return path, nil
}

func (s *Staged) each(ctx context.Context, address, size any, visit func(avro.Record) error) error {
	path, err := s.pathOf(address)
	if err != nil {
		return err
	}
	bytes, _ := size.(int64)
	file, err := s.Read(ctx, path, bytes)
	if err != nil {
		return noteLoss(err)
	}
	c, err := avro.Decode(file)
	if err != nil {
		return fmt.Errorf("%w: %q cannot be read: %w", ErrRefused, path, err)
	}
	return noteLoss(c.Each(visit))
}

// Add finds the files that a snapshot adds. It passes over the manifests that the snapshot has from its parent.
func (s *Staged) Add(ctx context.Context, snapshot int64, list string) error {
	const existing, added, data = int64(0), int64(1), int64(0)
	return s.each(ctx, list, nil, func(manifest avro.Record) error {
		if manifest["added_snapshot_id"] != any(snapshot) {
			return nil
		}
		return s.each(ctx, manifest["manifest_path"], manifest["manifest_length"], func(entry avro.Record) error {
			file, _ := entry["data_file"].(avro.Record)
			format, _ := file["file_format"].(string)
			switch {
			case entry["status"] == any(existing):
				return nil
			case entry["status"] != any(added), file["content"] != any(data):
				return fmt.Errorf("%w: it deletes files or rows", ErrRefused)
			case !strings.EqualFold(format, "parquet"):
				return fmt.Errorf("%w: it has a file in the format %.40q, and Tamp takes only Parquet", ErrRefused, format)
			}
			path, err := s.pathOf(file["file_path"])
			bytes, _ := file["file_size_in_bytes"].(int64)
			rows, _ := file["record_count"].(int64)
			s.Files = append(s.Files, &tampv1.File{Path: path, Bytes: uint64(max(bytes, 0)), Rows: uint64(rows)})
			return err
		})
	})
}
