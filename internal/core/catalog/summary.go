package catalog

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A summary is what a replay has in common with its original, whatever the names and the number of their files.
// It is packed as its flags, its rows, and 4 bytes for each hash that the flags name. It is stored, so how
// it is made must never change.
type summary struct {
	has                  summaryFlags
	rows                 uint64
	digest, columnDigest uint32
	// Of how many rows go to each cell, and of what the result replaces.
	cells uint32
	// Of each run's cell, its turn in that cell, and its digests or else its files' checksums. Only this can show that two
	// results are alike, and it cannot show that they differ: the same rows can be written in other bytes, or other runs.
	runs uint32
	// Of the keys of files with no digests and, if their checksums are weak, of their writer's hash of their bytes.
	// Beside a doubtful digest, it is of the files' sizes and checksums.
	keys uint32
	// A format that stores a CRC32C in each block gives all files of one layout the same checksum. Only Parquet is known not to.
	// There, and beside a doubtful digest, only the keys show that two results are alike. This is not packed.
	needsKeys bool
}

type summaryFlags uint64

const (
	summaryDigest       = summaryFlags(runstore.HasDigest)
	summaryColumnDigest = summaryFlags(runstore.HasColumnDigest)
	// Level 1 has neither of these.
	summaryCells summaryFlags = 16
	summaryRuns  summaryFlags = 32
	// This needs level 4.
	summaryKeys summaryFlags = 64
)

type summaryHash struct {
	flag  summaryFlags
	value *uint32
}

// hashes are in the order in which they are packed.
func (s *summary) hashes() [5]summaryHash {
	return [...]summaryHash{{summaryDigest, &s.digest}, {summaryColumnDigest, &s.columnDigest}, {summaryCells, &s.cells}, {summaryRuns, &s.runs}, {summaryKeys, &s.keys}}
}

func (c *Catalog) summaryOf(t *Table, req *wire.Result) summary {
	s := summaryOfRuns(req)
	if s.has == summaryCells|summaryRuns && c.Level() >= wire.Level4 {
		s.needsKeys = req.Runs != "" && t.spec.GetFormat() != parquetFormat
		s.addKeys(req)
	}
	if s.has&summaryColumnDigest != 0 && c.Level() >= wire.Level4 && mayHaveWidened(t.spec) && !isConverted(req.Runs) {
		s.needsKeys = true
		s.addBytes(req.Runs)
	}
	return s
}

func isConverted(runs string) bool {
	for run := range runstore.Each(runs) {
		for f := range run.EachFile() {
			if !predicate.IsConverted(f.Bounds) {
				return false
			}
		}
	}
	return true
}

// addBytes is for a summary whose column digest other rows may have, as the int64 -1 has that of the uint32 4294967295.
func (s *summary) addBytes(runs string) {
	if sum := sumRuns(runs); !sum.allHave(runstore.HasChecksum) {
		return
	}
	s.has |= summaryKeys
	for run := range runstore.Each(runs) {
		_, bytes := contentOf(run, 0)
		s.keys += uint32(mix(xxhash.Sum64String(run.Partition), uint64(run.Window), bytes))
	}
}

// keptHashOf returns the hash of an ingest's bytes, for a salvage to compare with a replay's.
func (c *Catalog) keptHashOf(req *wire.Result) uint64 {
	if c.Level() < wire.Level4 {
		return 0
	}
	return req.InputsHash
}

func summaryOfRuns(req *wire.Result) summary {
	sum := sumRuns(req.Runs)
	s := summary{
		has:  summaryFlags(^sum.lacking) & (summaryDigest | summaryColumnDigest),
		rows: sum.rows, digest: uint32(sum.digest), columnDigest: uint32(sum.columnDigest),
	}
	var turns map[uint64]uint64
	if sum.runs > 1 {
		turns = make(map[uint64]uint64, sum.runs)
	}
	cells, runs := hashOfReplaced(req.Rare.GetReplace()), uint64(0)
	for run := range runstore.Each(req.Runs) {
		cell := mix(xxhash.Sum64String(run.Partition), uint64(run.Window))
		rows, content := contentOf(run, s.has)
		cells += rows * (cell | 1)
		runs += mix(cell, turns[cell], content)
		if turns != nil {
			turns[cell]++
		}
	}
	if s.has != 0 || sum.allHave(runstore.HasChecksum) {
		s.has, s.runs = s.has|summaryRuns, uint32(runs)
	}
	s.has, s.cells = s.has|summaryCells, uint32(cells)
	return s
}

// addKeys is for a summary that goes by checksums.
func (s *summary) addKeys(req *wire.Result) {
	s.has |= summaryKeys
	if s.needsKeys && req.InputsHash == 0 {
		s.has &^= summaryRuns
	} else if s.needsKeys {
		s.keys = uint32(mix(req.InputsHash))
	}
	var f File
	for run := range runstore.Each(req.Runs) {
		hash := mix(xxhash.Sum64String(run.Partition), uint64(run.Window))
		for _, r := run.Open(); r.More(); {
			r.Next(&f)
			hash = mix(hash, xxhash.Sum64String(f.MinKey), xxhash.Sum64String(f.MaxKey))
		}
		s.keys += uint32(hash)
	}
}

// contentOf hashes a run by the digests that are named, or if there are none, by its files' bytes.
func contentOf(run *Run, digests summaryFlags) (rows, hash uint64) {
	var digest, columnDigest, bytes uint64
	var f File
	for _, r := run.Open(); r.More(); {
		r.Next(&f)
		rows += f.Rows
		if digests&summaryDigest != 0 {
			digest += f.Digest
		}
		if digests&summaryColumnDigest != 0 {
			columnDigest += f.ColumnDigest
		}
		if digests == 0 {
			bytes = mix(bytes, f.Bytes, uint64(f.Checksum))
		}
	}
	return rows, mix(rows, digest, columnDigest, bytes)
}

// hashOfReplaced leaves out the versions that were read, since a replay reads the cells again.
func hashOfReplaced(r *tampv1.Replacement) uint64 {
	if r == nil {
		return 0
	}
	cells := r.GetCells()
	return mix(flagBits(cells.Partition != nil, cells.MinWindow != nil, cells.MaxWindow != nil),
		xxhash.Sum64String(cells.GetPartition()), uint64(cells.GetMinWindow()), uint64(cells.GetMaxWindow()))
}

func (s summary) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(s.has)), s.rows)
	for _, hash := range s.hashes() {
		if s.has&hash.flag != 0 {
			b = binary.LittleEndian.AppendUint32(b, *hash.value)
		}
	}
	return b
}

func readSummary(r *runstore.Reader) summary {
	s := summary{has: summaryFlags(r.Uvarint()), rows: r.Uvarint()}
	for _, hash := range s.hashes() {
		if s.has&hash.flag != 0 {
			*hash.value = r.Fixed32()
		}
	}
	return s
}

// skipSummaries returns what follows the first n of some packed summaries.
func skipSummaries(packed string, n uint64) string {
	r := runstore.NewReader(packed)
	for ; n > 0 && r.More(); n-- {
		readSummary(&r)
	}
	return r.Rest()
}

// compare says how a replay certainly differs from its original, or else whether it is certainly alike.
func (s summary) compare(replay summary) (difference string, alike bool) {
	both := s.has & replay.has
	switch {
	case replay.rows != s.rows:
		return fmt.Sprintf("%d rows, and this has %d", s.rows, replay.rows), false
	case both&summaryDigest != 0 && replay.digest != s.digest, both&summaryColumnDigest != 0 && replay.columnDigest != s.columnDigest:
		return "other rows than these", false
	case both&summaryCells != 0 && replay.cells != s.cells:
		return "other cells to add to or to replace than these", false
	case replay.needsKeys && both&summaryKeys == 0:
		return "", false
	}
	return "", both&summaryRuns != 0 && (replay.has^s.has)&^summaryKeys == 0 && replay.runs == s.runs && (both&summaryKeys == 0 || replay.keys == s.keys)
}
