package main

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A series is one of a block's. Its key in Tamp is the hash of its labels, so a range of keys is an even share of any block.
type series struct {
	hash  uint64
	block *tsdb.Block
	ref   storage.SeriesRef
}

func (s series) key() []byte { return binary.BigEndian.AppendUint64(nil, s.hash) }

// seriesOf returns the series of some blocks, in the order of their keys.
func seriesOf(ctx context.Context, blocks ...*tsdb.Block) (all []series, _ error) {
	for _, block := range blocks {
		index, err := block.Index()
		if err != nil {
			return nil, err
		}
		var builder labels.ScratchBuilder
		postings := tsdb.AllSortedPostings(ctx, index)
		for err == nil && postings.Next() {
			if err = index.Series(postings.At(), &builder, nil); err == nil {
				all = append(all, series{labels.StableHash(builder.Labels()), block, postings.At()})
			}
		}
		if err := errors.Join(err, postings.Err(), index.Close()); err != nil {
			return nil, fmt.Errorf("reading the index of block %s: %w", block, err)
		}
	}
	slices.SortFunc(all, func(a, b series) int { return cmp.Compare(a.hash, b.hash) })
	return all, nil
}

// upload stores a block as one tar file, since Tamp may part the files of a run. A row is a sample.
// The block has the given series, of which there is at least one.
func upload(ctx context.Context, task *worker.Task, block *tsdb.Block, has []series) (*tampv1.File, error) {
	out := task.Create(block.Meta().ULID.String() + ".tar")
	defer out.Close()
	archive := tar.NewWriter(out)
	if err := archive.AddFS(os.DirFS(block.Dir())); err != nil {
		return nil, err
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	file, err := out.Finish(ctx)
	if err != nil {
		return nil, err
	}
	file.Rows, file.MinKey, file.MaxKey = block.Meta().Stats.NumSamples, has[0].key(), has[len(has)-1].key()
	file.Tombstones = new(uint64(0)) // A file that does not say so is rewritten to purge them.
	file.Blob = []byte(block.Meta().ULID.String())
	return file, nil
}

// download unpacks a file into a folder, which must not exist.
func download(ctx context.Context, task *worker.Task, file *tampv1.File, dir string) error {
	body, err := task.Open(ctx, file)
	if err != nil {
		return err
	}
	defer body.Close()
	unpacking := unpack(tar.NewReader(body), dir)
	// Only the last read compares the checksum, and so tells a damaged file from any other failure.
	_, err = io.Copy(io.Discard, body)
	return cmp.Or(err, unpacking)
}

func unpack(archive *tar.Reader, dir string) error {
	if err := os.Mkdir(dir, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir) // No name in the archive can lead out of it.
	if err != nil {
		return err
	}
	defer root.Close()
	for {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case header.Typeflag != tar.TypeReg:
			continue
		}
		if err := root.MkdirAll(path.Dir(header.Name), 0o777); err != nil {
			return err
		}
		out, err := root.Create(header.Name)
		if err != nil {
			return err
		}
		_, err = io.Copy(out, archive)
		if err := errors.Join(err, out.Close()); err != nil {
			return err
		}
	}
}
