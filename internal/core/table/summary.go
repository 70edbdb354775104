package table

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A IngestSummary is what a replay has in common with its original, whatever the names and the number of their files.
// It is packed as its flags, its span if it has one, its rows, and 4 bytes for each hash that the flags name. It is stored, so how
// it is made must never change.
type IngestSummary struct {
	Has                  SummaryFlags
	Rows                 uint64
	Digest, ColumnDigest uint32
	// Of how many rows go to each cell, and of what the result replaces.
	Cells uint32
	// Of each run's cell, its turn in that cell, and its digests or else its files' checksums. Only this can show that two
	// results are alike, and it cannot show that they differ: the same rows can be written in other bytes, or other runs.
	Runs uint32
	// Of the keys of files with no digests and, if their checksums are weak, of their writer's hash of their bytes.
	// Beside a doubtful digest, it is of the files' sizes and checksums.
	Keys uint32
	// Deletion is no part of the rows. It marks the table's latest deletion when the commit was made, by the low bits of its request.
	Deletion uint32
	// A format that stores a CRC32C in each block gives all files of one layout the same checksum. Only Parquet is known not to.
	// There, and beside a doubtful digest, only the keys show that two results are alike. This is not packed.
	NeedsKeys bool
	// Span is 0 for a sequence. For a commit with offsets, it is the distance between them.
	Span uint64
}

type SummaryFlags uint64

const (
	SummaryDigest       = SummaryFlags(runstore.HasDigest)
	SummaryColumnDigest = SummaryFlags(runstore.HasColumnDigest)
	// Level 1 has neither of these.
	SummaryCells SummaryFlags = 16
	SummaryRuns  SummaryFlags = 32
	// This needs level 4.
	SummaryKeys SummaryFlags = 64
	// This needs level 5. It is only in the packed form, and never in Has.
	summarySpan SummaryFlags = 128
	// This needs level 6.
	SummaryDeletion SummaryFlags = 256
)

type summaryHash struct {
	flag  SummaryFlags
	value *uint32
}

// hashes are in the order in which they are packed.
func (s *IngestSummary) hashes() [6]summaryHash {
	return [...]summaryHash{
		{SummaryDigest, &s.Digest}, {SummaryColumnDigest, &s.ColumnDigest}, {SummaryCells, &s.Cells}, {SummaryRuns, &s.Runs}, {SummaryKeys, &s.Keys},
		{SummaryDeletion, &s.Deletion},
	}
}

// AddKeys is for a summary that goes by checksums.
func (s *IngestSummary) AddKeys(req *wire.Result) {
	s.Has |= SummaryKeys
	if s.NeedsKeys && req.InputsHash == 0 {
		s.Has &^= SummaryRuns
	} else if s.NeedsKeys {
		s.Keys = uint32(Mix(req.InputsHash))
	}
	var f runstore.File
	for run := range runstore.Each(req.Runs) {
		hash := Mix(xxhash.Sum64String(run.Partition), uint64(run.Window))
		for _, r := run.Open(); r.More(); {
			r.Next(&f)
			hash = Mix(hash, xxhash.Sum64String(f.MinKey), xxhash.Sum64String(f.MaxKey))
		}
		s.Keys += uint32(hash)
	}
}

func (s IngestSummary) Append(b []byte) []byte {
	if s.Span == 0 {
		b = binary.AppendUvarint(b, uint64(s.Has))
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Has|summarySpan)), s.Span)
	}
	b = binary.AppendUvarint(b, s.Rows)
	for _, hash := range s.hashes() {
		if s.Has&hash.flag != 0 {
			b = binary.LittleEndian.AppendUint32(b, *hash.value)
		}
	}
	return b
}

func ReadSummary(r *runstore.Reader) IngestSummary {
	s := IngestSummary{Has: SummaryFlags(r.Uvarint())}
	if s.Has&summarySpan != 0 {
		s.Has, s.Span = s.Has&^summarySpan, r.Uvarint()
	}
	s.Rows = r.Uvarint()
	for _, hash := range s.hashes() {
		if s.Has&hash.flag != 0 {
			*hash.value = r.Fixed32()
		}
	}
	return s
}

// SkipSummaries returns what follows the first n of some packed summaries.
func SkipSummaries(packed string, n uint64) string {
	r := runstore.NewReader(packed)
	for ; n > 0 && r.More(); n-- {
		ReadSummary(&r)
	}
	return r.Rest()
}

// Compare says how a replay certainly differs from its original, or else whether it is certainly alike.
func (s IngestSummary) Compare(replay IngestSummary) (difference string, alike bool) {
	both := s.Has & replay.Has
	switch {
	case replay.Rows != s.Rows:
		return fmt.Sprintf("%d rows, and this has %d", s.Rows, replay.Rows), false
	case both&SummaryDigest != 0 && replay.Digest != s.Digest, both&SummaryColumnDigest != 0 && replay.ColumnDigest != s.ColumnDigest:
		return "other rows than these", false
	case both&SummaryCells != 0 && replay.Cells != s.Cells:
		return "other cells to add to or to replace than these", false
	case replay.NeedsKeys && both&SummaryKeys == 0:
		return "", false
	}
	return "", both&SummaryRuns != 0 && (replay.Has^s.Has)&^(SummaryKeys|SummaryDeletion) == 0 && replay.Runs == s.Runs && (both&SummaryKeys == 0 || replay.Keys == s.Keys)
}
