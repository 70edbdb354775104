package main

import (
	"context"
	"log/slog"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
)

// A populator has Prometheus's compactor fill a new block with only some of its inputs' series.
type populator struct {
	blocks   []*tsdb.Block
	refs     map[*tsdb.Block][]storage.SeriesRef
	progress func()
}

func newPopulator(share []series, progress func()) populator {
	p := populator{refs: map[*tsdb.Block][]storage.SeriesRef{}, progress: progress}
	for _, s := range share {
		if p.refs[s.block] == nil {
			p.blocks = append(p.blocks, s.block)
		}
		p.refs[s.block] = append(p.refs[s.block], s.ref)
	}
	for _, refs := range p.refs {
		slices.Sort(refs) // That is the order of their labels.
	}
	return p
}

// PopulateBlock implements [tsdb.BlockPopulator].
func (p populator) PopulateBlock(ctx context.Context, metrics *tsdb.CompactorMetrics, log *slog.Logger, pool chunkenc.Pool, merge storage.VerticalChunkSeriesMergeFunc,
	_ []tsdb.BlockReader, meta *tsdb.BlockMeta, indexWriter tsdb.IndexWriter, chunkWriter tsdb.ChunkWriter, _ tsdb.IndexReaderPostingsFunc,
) error {
	// The compactor's own list is not used, since it has one block twice if two inputs have the same id.
	var parts []tsdb.BlockReader
	out := narrowWriter{indexWriter, map[string]bool{}, p.progress}
	for _, block := range p.blocks {
		part := partOfBlock{block, p.refs[block]}
		if err := part.noteSymbols(out.symbols); err != nil {
			return err
		}
		parts = append(parts, part)
	}
	return tsdb.DefaultBlockPopulator{}.PopulateBlock(ctx, metrics, log, pool, merge, parts, meta, out, chunkWriter,
		func(_ context.Context, r tsdb.IndexReader) index.Postings {
			return index.NewListPostings(r.(partOfIndex).refs)
		})
}

// A partOfBlock passes its chosen series on to its index.
type partOfBlock struct {
	*tsdb.Block
	refs []storage.SeriesRef
}

type partOfIndex struct {
	tsdb.IndexReader
	refs []storage.SeriesRef
}

func (b partOfBlock) Index() (tsdb.IndexReader, error) {
	whole, err := b.Block.Index()
	return partOfIndex{whole, b.refs}, err
}

func (b partOfBlock) noteSymbols(symbols map[string]bool) error {
	r, err := b.Index()
	if err != nil {
		return err
	}
	defer r.Close()
	var builder labels.ScratchBuilder
	for _, ref := range b.refs {
		if err := r.Series(ref, &builder, nil); err != nil {
			return err
		}
		builder.Labels().Range(func(l labels.Label) { symbols[l.Name], symbols[l.Value] = true, true })
	}
	return nil
}

// A narrowWriter leaves out the names and values that only other series have, which every output would otherwise repeat.
// It also reports progress, so that a long merge keeps its lease.
type narrowWriter struct {
	tsdb.IndexWriter
	symbols  map[string]bool
	progress func()
}

func (w narrowWriter) AddSymbol(symbol string) error {
	if !w.symbols[symbol] {
		return nil
	}
	return w.IndexWriter.AddSymbol(symbol)
}

func (w narrowWriter) AddSeries(ref storage.SeriesRef, l labels.Labels, of ...chunks.Meta) error {
	w.progress()
	return w.IndexWriter.AddSeries(ref, l, of...)
}
