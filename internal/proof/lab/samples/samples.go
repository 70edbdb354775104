// Package samples makes up the files of a metrics engine, and checks what is left of them after merging.
//
// A cell has a fixed set of series, which are each sampled every 15 seconds. Each file of the cell has the next stretch of
// time for all of them. So the files do not overlap if the time leads the key, and overlap wholly if the series does.
// Every value follows from the seed, which lets the check know a cell's rows without keeping them.
package samples

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These are the formats, the orders of keys and the merge rules that a Kind may have.
const (
	Sstable = "sstable"
	Parquet = "parquet"

	TimeFirst   = "time"
	SeriesFirst = "series"
	// TenantOnly sorts by a column of which one value has four rows in five.
	TenantOnly = "tenant"

	AppendOnly = "append"
	NewestWins = "newest"
)

const (
	// A series' name and a time come to a key of 48 bytes. The name starts with the tenant.
	nameBytes   = 40
	tenantBytes = 4
	// The time of a cell's first samples and the time between two, in milliseconds.
	firstMs, stepMs = 1_800_000_000_000, 15_000
	// MaxFiles is the most files in a cell. A late sample's time is off the usual steps by its file's number.
	MaxFiles = stepMs - 1
	// Each file has this many samples of each series.
	stepsPerFile = 120
)

// A Kind is the shape of a table. It is written as FORMAT/ORDER/RULE, such as "parquet/time/append".
type Kind struct{ Format, Order, Rule string }

// ParseKind reads a kind as String writes it.
func ParseKind(text string) (Kind, error) {
	parts := append(strings.SplitN(text, "/", 3), "", "")
	k := Kind{parts[0], parts[1], parts[2]}
	switch {
	case k.Format != Sstable && k.Format != Parquet, k.Rule != AppendOnly && k.Rule != NewestWins,
		!slices.Contains([]string{TimeFirst, SeriesFirst, TenantOnly}, k.Order):
		return k, fmt.Errorf("%q is no kind of table; give sstable or parquet, then /time, /series or /tenant, then /append or /newest", text)
	case k.Order == TenantOnly && (k.Format != Parquet || k.Rule != AppendOnly):
		return k, fmt.Errorf("%q is no kind of table; the only one that is sorted by tenant is parquet/tenant/append", text)
	}
	return k, nil
}

func (k Kind) String() string { return k.Format + "/" + k.Order + "/" + k.Rule }

// Spec returns that of a table of this kind, with the default policy.
func (k Kind) Spec(table string) *tampv1.TableSpec {
	spec := &tampv1.TableSpec{Name: table, Format: k.Format, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	if k.Rule == NewestWins {
		spec.MergeRule = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	}
	if k.Format == Parquet {
		columns := map[string]string{TimeFirst: `"time", "series"`, SeriesFirst: `"series", "time"`, TenantOnly: `"tenant"`}
		spec.FormatOptions = fmt.Sprintf(`{"sort_by": [%s], "newest_wins": %t}`, columns[k.Order], k.Rule == NewestWins)
	}
	return spec
}

// storedRowBytes is about what one sample takes in a file, as measured on files of 5 MB.
func (k Kind) storedRowBytes() float64 {
	return map[string]float64{
		Sstable + TimeFirst: 11.9, Sstable + SeriesFirst: 9.6, Parquet + TimeFirst: 5, Parquet + SeriesFirst: 4, Parquet + TenantOnly: 4,
	}[k.Format+k.Order]
}

// A sample is one row. Its series is an index into the cell's names, which are in byte order.
type sample struct {
	series int
	ms     int64
	value  float64
}

// A Cell makes the files of one cell in turn, and keeps what a reader must find in them. It is not safe for concurrent use.
type Cell struct {
	Kind
	seed  uint64
	late  float64
	names [][]byte
	// nameHashes has the hash of each name, and files counts those made so far.
	nameHashes []uint64
	files      int
	want       sum
	// corrected has the winning value of each key that has been written more than once, by the key's hash.
	corrected map[uint64]float64
}

// A sum stands for a set of rows in any order.
type sum struct{ rows, hash uint64 }

func (s *sum) add(key uint64, value float64) { s.rows, s.hash = s.rows+1, s.hash+rowHash(key, value) }

// NewCell returns a cell whose files have about so many bytes. After the first file, the share late of each file's rows
// belong to the times of earlier files. They are further samples in an append-only table, and corrections in a newest-wins one.
func NewCell(kind Kind, seed uint64, fileBytes, late float64) *Cell {
	c := &Cell{Kind: kind, seed: seed, late: late, corrected: map[uint64]float64{}}
	series := max(int(fileBytes/kind.storedRowBytes()/stepsPerFile), 1)
	metrics := []string{"cpu_seconds", "heap_bytes_", "http_p99_ms", "requests_ok"}
	for i := range series {
		tenant := max(i*100/series-79, 0)
		name := fmt.Appendf(nil, "t%03d/pod-%08d-%010x/%s", tenant, i/len(metrics), scramble(seed+uint64(i/len(metrics)))>>24, metrics[i%len(metrics)])
		c.names, c.nameHashes = append(c.names, name), append(c.nameHashes, xxhash.Sum64(name))
	}
	return c
}

// scramble is a bijection in which each bit of the result depends on all of x.
func scramble(x uint64) uint64 {
	for range 2 {
		x = (x ^ x>>32) * 0xd6e8feb86659fd93
	}
	return x ^ x>>32
}

func keyHash(nameHash uint64, ms int64) uint64 { return scramble(nameHash + scramble(uint64(ms))) }
func rowHash(key uint64, value float64) uint64 {
	return scramble(key + scramble(math.Float64bits(value)))
}

// value is a series' first value at a time. The four metrics compress as real ones do, from a noisy float to a counter.
func (c *Cell) value(series int, ms int64) float64 {
	level, noise := float64(c.nameHashes[series]%1000), scramble(keyHash(c.nameHashes[series], ms))
	switch series % 4 {
	case 0:
		return level + float64(noise>>11)/(1<<53)
	case 1:
		return (level + float64(noise%4)) * 4096
	case 2:
		return level + float64(noise%2000)/100
	}
	return level*float64((ms-firstMs)/stepMs) + float64(noise%8)
}

func (c *Cell) compare(a, b sample) int {
	if c.Order == TimeFirst {
		return cmp.Or(cmp.Compare(a.ms, b.ms), cmp.Compare(a.series, b.series))
	}
	return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.ms, b.ms))
}

// nextFile returns the rows of the cell's next file, in order, and adds them to what the cell must hold.
func (c *Cell) nextFile() []sample {
	late, onTime := c.lateRows(), len(c.names)*stepsPerFile
	rows := make([]sample, 0, onTime+len(late))
	for i := range onTime {
		series, step := i/stepsPerFile, i%stepsPerFile
		if c.Order == TimeFirst {
			series, step = i%len(c.names), i/len(c.names)
		}
		row := sample{series: series, ms: firstMs + int64(c.files*stepsPerFile+step)*stepMs}
		row.value = c.value(series, row.ms)
		c.want.add(keyHash(c.nameHashes[series], row.ms), row.value)
		for ; len(late) > 0 && c.compare(late[0], row) < 0; late = late[1:] {
			rows = append(rows, late[0])
		}
		rows = append(rows, row)
	}
	c.files++
	return rows // A late row is older than its series' rows on time, so none is left.
}

// lateRows returns those of the next file, in order. They are scattered evenly over all the earlier files.
func (c *Cell) lateRows() []sample {
	if c.files == 0 {
		return nil
	}
	random := rand.New(rand.NewPCG(c.seed, uint64(c.files)))
	rows := make([]sample, int(c.late*float64(len(c.names)*stepsPerFile)+random.Float64()))
	for i := range rows {
		rows[i] = sample{random.IntN(len(c.names)), firstMs + random.Int64N(int64(c.files*stepsPerFile))*stepMs, -random.Float64()}
		if c.Rule == AppendOnly {
			rows[i].ms += int64(c.files)
		}
	}
	slices.SortStableFunc(rows, c.compare)
	rows = slices.CompactFunc(rows, func(a, b sample) bool { return c.compare(a, b) == 0 })
	for _, row := range rows {
		key := keyHash(c.nameHashes[row.series], row.ms)
		if c.Rule == AppendOnly {
			c.want.add(key, row.value)
			continue
		}
		loser, found := c.corrected[key]
		if !found {
			loser = c.value(row.series, row.ms)
		}
		c.corrected[key] = row.value
		c.want.hash += rowHash(key, row.value) - rowHash(key, loser)
	}
	return rows
}
