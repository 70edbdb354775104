package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A keyShape is how a run's writers choose their keys, each of which is one byte.
type keyShape struct {
	// There are so many keys. A run has at most maxRows of them, from a stretch of at most span.
	keys, span, maxRows int
	// With rising keys, the stretch moves up as time passes, so that most runs overlap few others.
	rising bool
	// If this is set, each run has the next maxRows keys, and one run in so many also has a late row.
	lateOneIn int
	next      map[string]int // By table.
	// If this is set, so many rows of each run have one hot key. The tables are then of a format that splits keys.
	hotRows int
	// Writers add all their runs to one cell of each table.
	oneCell bool
}

const longestQuiet = 1500 * ms

// With so few keys, runs overwrite and delete each other's all the time.
var crowdedKeys = keyShape{keys: 12, span: 12, maxRows: 3}

// drawKeyShape favours shapes whose files fall into several islands, as merges in parts need.
func (w *world) drawKeyShape() keyShape {
	return keyShape{keys: pick(w, 40, 200), span: pick(w, 6, 20, 200), maxRows: pick(w, 4, 12, 30), rising: w.oneIn(3)}
}

func (w *world) drawPolicy(inParts bool) *tampv1.Policy {
	policy := &tampv1.Policy{
		FanIn: pick[uint32](w, 2, 3, 4, 10), QuietMs: uint64(pick(w, 300*ms, longestQuiet).Milliseconds()), PurgeMs: pick[uint64](w, 0, 0, 3000),
		FullRunBytes: pick[uint64](w, 0, 0, 30) * rowBytes, TargetFileBytes: pick[uint64](w, 0, 0, 13) * rowBytes,
		MaxBacklogRuns: pick[uint64](w, 0, 0, 12),
	}
	if inParts {
		policy.TargetFileBytes = pick[uint64](w, 2, 4, 8) * rowBytes
		policy.FullRunBytes = pick[uint64](w, 2, 3, 8) * policy.GetTargetFileBytes()
	}
	if w.oneIn(8) {
		policy.FanIn, policy.MaxBacklogRuns = 2+w.Uint32N(99), 0
		// Each ingest may bring that many runs, and tiny files would make thousands of parts of them.
		policy.TargetFileBytes, policy.FullRunBytes = 4*policy.GetTargetFileBytes(), 4*policy.GetFullRunBytes()
	}
	return policy
}

func (w *world) key() []byte { return []byte{byte(1 + w.IntN(w.plan.keyShape.keys))} }

// rows returns the sorted rows of an ingested run.
func (w *world) rows(random *rand.Rand, spec *tampv1.TableSpec) []*check.Row {
	shape := w.plan.keyShape
	if shape.lateOneIn > 0 {
		return w.rowsOfTime(random, spec)
	}
	span := min(shape.span, shape.keys)
	first := random.IntN(shape.keys - span + 1)
	rows := make([]*check.Row, 2+random.IntN(shape.maxRows-1))
	if shape.rising {
		first = min(int(w.now/(50*ms)), shape.keys-span)
	}
	deleting := random.IntN(3) == 0 && spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	for i := range rows {
		rows[i] = &check.Row{Key: []byte{byte(1 + first + random.IntN(span))}, Value: random.Uint64(), Tombstone: deleting && random.IntN(4) > 0}
	}
	slices.SortStableFunc(rows, byKey)
	return shape.withHotRows(random, spec, slices.CompactFunc(rows, func(a, b *check.Row) bool { return byKey(a, b) == 0 }))
}

func byKey(a, b *check.Row) int { return cmp.Compare(a.GetKey()[0], b.GetKey()[0]) }

// A build is what one life of a writer or a worker can do.
type build struct {
	// A worker may say that it honours cut keys, and then ignore them.
	claimsCuts, honoursCuts bool
	countsTombstones        bool
}

// ablestWorker takes every format, and honours cuts if any worker does.
const ablestWorker = "worker0"

func (w *world) drawBuild(name string) build {
	// One worker sets the standard, so that the run knows what to expect of a settled table.
	if name == ablestWorker {
		return build{w.plan.cutting, w.plan.cutting, !w.oneIn(4)}
	}
	claims := w.plan.cutting && !w.oneIn(3)
	return build{claims, claims && (w.weather.healed || !w.oneIn(4)), !w.oneIn(3)}
}

// fileEnd returns how many of some sorted rows go into the next file. Equal keys stay together, unless a job may part them.
func (u *upload) fileEnd(rows []*check.Row) int {
	if u.oneFile {
		return len(rows)
	}
	job, n := u.lease.GetJob(), 2+u.IntN(12)
	if job != nil {
		n = int(min(u.lease.GetTable().GetPolicy().GetTargetFileBytes()/rowBytes, uint64(len(rows))))
	}
	for _, cut := range job.GetCutKeys() {
		if at := slices.IndexFunc(rows, func(r *check.Row) bool { return string(r.GetKey()) >= string(cut) }); at > 0 && u.build.honoursCuts {
			n = min(n, at)
		}
	}
	n = min(max(n, 1), len(rows))
	for n < len(rows) && byKey(rows[n-1], rows[n]) == 0 && !u.splitsKeys() {
		n++
	}
	return n
}

// rowsOfTime returns rows whose keys follow those of the table's last run. Once the keys run out, they begin again.
func (w *world) rowsOfTime(random *rand.Rand, spec *tampv1.TableSpec) (rows []*check.Row) {
	shape := w.plan.keyShape
	first := shape.next[spec.GetName()] % (shape.keys - shape.maxRows)
	shape.next[spec.GetName()] += shape.maxRows
	if first > 0 && random.IntN(shape.lateOneIn) == 0 {
		deletes := random.IntN(3) == 0 && spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
		rows = append(rows, &check.Row{Key: []byte{byte(1 + random.IntN(first))}, Value: random.Uint64(), Tombstone: deletes})
	}
	for i := range shape.maxRows {
		rows = append(rows, &check.Row{Key: []byte{byte(1 + first + i)}, Value: random.Uint64()})
	}
	return rows
}
