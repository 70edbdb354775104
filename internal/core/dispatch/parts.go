package dispatch

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// After this many rounds of cuts an island is merged as it is. One key's rows cannot always be cut apart, and a
// merger may ignore cut keys although it says otherwise.
const maxCutRounds = 3

// A round is logged as one command, and applied in one step. One that would be larger than these uses fewer cut
// keys, or takes only the first parts. The other cuts are left to later rounds, and the other packs to a later merge.
const maxRoundBytes, maxRoundParts = wire.MaxEntryBytes / 2, 8192

// cutRounds returns how many rounds of cuts a merge of some runs may have. It has more if they cannot each cover all of it.
func cutRounds(runs []catalog.Run) uint64 {
	var files, packedBytes uint64
	for i := range runs {
		files, packedBytes = files+runs[i].Facts().Files, packedBytes+uint64(runs[i].PackedBytes())
	}
	return maxCutRounds * (1 + max(files/maxRoundParts, packedBytes/maxRoundBytes))
}

// fitRound returns as many of the first parts as one round may have. One part is smaller than the runs that it is made from.
func fitRound(parts []*wire.Part) []*wire.Part {
	const framingBytes = 8
	n := 0
	for bytes, jobs := 0, 0; n < len(parts); n++ {
		bytes, jobs = bytes+parts[n].SizeVT()+framingBytes, jobs+max(1, len(parts[n].GetSlices()))
		if (bytes > maxRoundBytes || jobs > maxRoundParts) && n > 0 {
			break
		}
	}
	return parts[:n]
}

// A partPlanner divides a merge into jobs. See catalog.Merge for why they are safe.
type partPlanner struct {
	policy *tampv1.Policy
	// The position of the merge's oldest run.
	first catalog.Position
	// With drops that is the cell's oldest, so tombstones may go. In a purge without, they sink.
	drops, purge, mayCut bool
	// The round is only to make fewer files.
	tidies bool
	// The size of a part, if the policy's has proved too large.
	partBytes uint64
	// A rewrite takes only the files that it wants: each in place, or else with its island.
	rewrites, inPlace bool
	newestWins        bool
	// One key's rows may be in several files of a run. See equalkeys.go.
	splitsKeys bool
	// The part of the rows that a newest-wins merge is likely to keep. Only slices for idle slots go by it.
	keptShare float64
	fleet
}

// plannerOf returns the planner of a merge's next round.
func (d *Dispatcher) plannerOf(m *catalog.Merge) partPlanner {
	state := m.State()
	rewrites, inPlace := m.Rewrites()
	return partPlanner{
		rewrites: rewrites, inPlace: inPlace, newestWins: m.Table.NewestWins(), splitsKeys: m.Table.Spec().SplitsKeys(), fleet: d.fleetFor(m.Table, state.GetMaySlice(), state.GetBytes()),
		policy: m.Table.Spec().GetPolicy(), first: m.Span().First, drops: state.GetMayDropTombstones(), purge: state.GetPurge(),
		mayCut: state.GetMayCut() && uint64(state.GetRounds()-state.GetNarrowedIn()) < cutRounds(m.Runs()), partBytes: state.GetPartBytes(),
	}
}

func firstPlanner(t *catalog.Table, c *choice, cuts bool) partPlanner {
	first := c.inputs[0].Place
	return partPlanner{
		policy: t.Spec().GetPolicy(), first: first.Position, drops: t.NewestWins() && t.IsOldest(first), purge: c.purge, mayCut: cuts,
		newestWins: t.NewestWins(), splitsKeys: t.Spec().SplitsKeys(),
	}
}

func (p *partPlanner) sinks() bool { return p.purge && !p.drops }

func plainRuns(seen []seenRun) []catalog.Run {
	runs := make([]catalog.Run, len(seen))
	for i := range runs {
		runs[i] = seen[i].Run
	}
	return runs
}

// isSmallJob reports whether a merge is sure to be just one ordinary job.
func isSmallJob(t *catalog.Table, c *choice) bool {
	policy, packedBytes := t.Spec().GetPolicy(), 0
	for i := range c.inputs {
		packedBytes += c.inputs[i].PackedBytes()
	}
	return !c.purge && c.bytes() < min(policy.GetTargetFileBytes()/2, policy.GetFullRunBytes()) && packedBytes <= rules.MaxJobPackedBytes
}

// firstRound returns how a merge of the chosen runs begins, or nil if it is just one ordinary job.
func firstRound(t *catalog.Table, c *choice, cuts bool) *wire.MergeRound {
	if isSmallJob(t, c) {
		return nil
	}
	p := firstPlanner(t, c, cuts)
	return p.firstRound(t, c)
}

// firstRoundOf is firstRound for the worker that will have its first job.
func (d *Dispatcher) firstRoundOf(c *choice, by taker) *wire.MergeRound {
	t := c.table.Table
	if isSmallJob(t, c) {
		return nil
	}
	p := firstPlanner(t, c, by.cuts)
	if p.fleet = d.fleetFor(t, d.declaresSlices(by, t), c.bytes()); p.evenBytes > 0 && p.newestWins {
		p.keptShare = guessedKeptShare
		if h := d.habitOf(c.table, c.cell); h.probed {
			rows, pairs := pairsOf(c.inputs)
			p.keptShare = max(0, 1-h.sameKey*pairs/max(1, rows))
		}
	}
	return p.firstRound(t, c)
}

func (p *partPlanner) firstRound(t *catalog.Table, c *choice) *wire.MergeRound {
	runs := plainRuns(c.inputs)
	islands := catalog.Islands(runs)
	var parts []*wire.Part
	keepsLateApart := p.maySlice && p.mayCut && mayKeepLateApart(t, c)
	if keepsLateApart {
		parts = p.lift(runs, islands)
	}
	if len(parts) == 0 && (len(runs) > 1 || c.purge) {
		parts = p.round(islands)
	}
	if keepsLateApart {
		cutOffLateRows(t, runs, parts)
	}
	if len(parts) == 0 {
		parts = p.tidy(islands)
	}
	if isOnePack(parts, islands) && !p.sinks() {
		return nil
	}
	return &wire.MergeRound{Parts: parts, Purge: c.purge, MayCut: p.mayCut, MaySlice: p.maySlice}
}

// isOnePack reports whether some parts are just one job of all the islands.
func isOnePack(parts []*wire.Part, islands []coretable.Island) bool {
	if len(parts) == 1 && parts[0].GetFirstFile() != nil {
		files := islands[0].Files
		return len(islands) == 1 && proto.Equal(parts[0].GetFirstFile(), files[0].InRun()) && proto.Equal(parts[0].GetLastFile(), files[len(files)-1].InRun()) && parts[0].GetPosition() == 0
	}
	return len(parts) == 1 && parts[0].GetPosition() == 0 && len(parts[0].GetSlices())+len(parts[0].GetCutKeys())+len(parts[0].GetLifts()) == 0 &&
		string(parts[0].GetMinKey()) == islands[0].MinKey && string(parts[0].GetMaxKey()) == islands[len(islands)-1].MaxKey
}

// RoundEnded implements catalog.Observer. The next round is planned later, so that the apply stays short.
func (d *Dispatcher) RoundEnded(m *catalog.Merge) { d.idleMerges = append(d.idleMerges, m.ID()) }

// planNextRound plans the next step of some merges that are between rounds.
func (d *Dispatcher) planNextRound() {
	// The first limit keeps the step short, and the second keeps its entry small even if keys are long.
	const filesPerStep, bytesPerStep = 16384, 1 << 20
	for files, bytes := 0, 0; len(d.idleMerges) > 0 && files < filesPerStep && bytes < bytesPerStep; d.idleMerges = d.idleMerges[1:] {
		m := d.catalog.Merge(d.idleMerges[0])
		if m == nil || !m.BetweenRounds() {
			continue
		}
		if m.IsCostlyToPlan() {
			d.costlyMerges = append(d.costlyMerges, m.ID())
			continue
		}
		state := m.State()
		round := &wire.MergeRound{Number: state.GetRounds()}
		p, runs := d.plannerOf(m), m.Runs()
		if state.GetRounds() == 0 && d.beginsUncut(m) {
			p.mayCut = false // A chore has started it, and knows nothing of the workers.
		}
		if !state.GetEnding() {
			round.Parts = p.round(m.Islands(runs))
		}
		if len(round.Parts) == 0 && p.sinks() && len(runs) > 0 && m.Table.Planned() {
			d.noteSinking(d.table(m.Table), runs)
		}
		for _, run := range runs {
			files += int(run.Facts().Files) * m.TestsPerFile()
		}
		bytes += round.SizeVT()
		step := &wire.MergeStep{Table: uint64(m.Table.ID()), Merge: uint64(m.ID()), Round: round}
		d.decisions = append(d.decisions, &wire.Command{Op: &wire.Command_MergeStep{MergeStep: step}})
	}
}

// judgeSome takes a step towards planning a costly merge, and reports whether there was any.
func (d *Dispatcher) judgeSome() bool {
	if len(d.costlyMerges) == 0 {
		return false
	}
	if m := d.catalog.Merge(d.costlyMerges[0]); m == nil || !m.BetweenRounds() || m.JudgeSome() {
		d.idleMerges, d.costlyMerges = append(d.idleMerges, d.costlyMerges[0]), d.costlyMerges[1:]
	}
	return true
}

// round returns the cuts that are needed or, if there are none, the packs.
func (p *partPlanner) round(islands []coretable.Island) (parts []*wire.Part) {
	if p.inPlace {
		return fitRound(wantedInPlace(islands))
	}
	islands = p.withHotKeysByFiles(islands)
	for spacing := 1; p.mayCut && spacing <= 2*maxRunFiles; spacing *= 2 {
		var cuts []*wire.Part
		for i := 0; i < len(islands) && len(cuts) < maxRoundParts; i++ {
			if !p.spares(&islands[i]) {
				cuts = append(cuts, p.cuts(&islands[i], spacing)...)
			}
		}
		if len(cuts) == 0 {
			break
		}
		// They are in key order, so the first ones free whole islands, and leave the rest as it was.
		parts = fitRound(cuts)
		// Wider spacing is for a few files with many cuts each. It would gain little where there are many files.
		if len(parts) == len(cuts) || len(parts) > widest(p.policy) {
			break
		}
	}
	if len(parts) == 0 {
		return p.packs(islands)
	}
	// Islands are in key order, and so are their files, so this leaves each run's parts in key order too.
	slices.SortStableFunc(parts, func(a, b *wire.Part) int { return cmp.Compare(a.GetPosition(), b.GetPosition()) })
	return parts
}

// tidy returns a round of packs if there are too many files. A small file then joins its neighbour even if that is large.
func (p *partPlanner) tidy(islands []coretable.Island) []*wire.Part {
	var files, bytes uint64
	for i := range islands {
		if p.inOrder(&islands[i]) {
			files, bytes = files+uint64(len(islands[i].Files)), bytes+islands[i].Bytes
		}
	}
	if !tooManyFiles(p.policy.GetTargetFileBytes(), files, bytes) {
		return nil
	}
	p.tidies = true
	if parts := p.packs(p.withHotKeysByFiles(islands)); len(parts) > 0 {
		return parts
	}
	return p.packs(islands)
}

// leavesOut reports whether an island is in no pack.
func (p *partPlanner) leavesOut(islands []coretable.Island, i int) bool {
	if !p.tidies {
		return p.spares(&islands[i])
	}
	small := func(i int) bool {
		return 0 <= i && i < len(islands) && p.inOrder(&islands[i]) && p.hasSmallFiles(&islands[i])
	}
	return !p.inOrder(&islands[i]) || (!small(i) && !small(i-1) && !small(i+1))
}

// frees reports whether rewriting an island would drop tombstones, or sink them. Only a purge rewrites a file just in case.
// A rewrite goes by the files that it wants instead.
func (p *partPlanner) frees(island *coretable.Island) bool {
	if p.rewrites {
		return slices.ContainsFunc(island.Files, func(f coretable.FileOutline) bool { return f.Wanted })
	}
	return (p.drops || p.purge) && slices.ContainsFunc(island.Files, func(f coretable.FileOutline) bool {
		first := f.Position == p.first
		return (p.drops || !first) && f.Tombstones.NeedPurge(first || !p.purge)
	})
}

// spares reports whether the merge leaves an island's files as they are. Unless it has tombstones to free, it spares a
// large file that is alone and, in a purge, files that overlap. A small file that is alone joins its neighbours.
func (p *partPlanner) spares(island *coretable.Island) bool {
	if p.frees(island) {
		return false
	}
	if !p.inOrder(island) || p.rewrites {
		return p.purge || p.rewrites
	}
	return !p.hasSmallFiles(island)
}

// jobBytes returns the size that a job should have. Unless it has been narrowed, it can fill one output.
func (p *partPlanner) jobBytes() uint64 {
	usual := min(p.policy.GetFullRunBytes(), cmp.Or(p.mostJobBytes, math.MaxUint64))
	return cmp.Or(p.partBytes, max(usual, p.policy.GetTargetFileBytes()))
}

// jobsIn returns how many jobs' worth some files are, by their bytes or by their metadata.
func (p *partPlanner) jobsIn(bytes uint64, packedBytes int) float64 {
	return max(float64(bytes)/float64(p.jobBytes()), float64(packedBytes)/(rules.MaxJobPackedBytes/2))
}

// cuts divides an island that is too large for one job, and cannot be sliced. It cuts where files begin in the run that has
// the most of them there, since the key ranges of files are all that is known of how the keys are spread. The cuts are
// spacing times as far apart as jobs need.
func (p *partPlanner) cuts(island *coretable.Island, spacing int) (parts []*wire.Part) {
	if parts = p.cutsAroundHotKeys(island); parts != nil {
		return parts
	}
	if parts = p.cutsOfBridges(island, spacing); parts != nil {
		return parts
	}
	jobs := p.jobsIn(island.Bytes, island.PackedBytes)
	if jobs <= tolerance || len(island.Files) == 1 || p.sliceCount(island) > 0 {
		return nil
	}
	counts, guide := map[catalog.Position]int{}, island.Files[0].Position
	for _, f := range island.Files {
		counts[f.Position]++
		if counts[f.Position] > counts[guide] {
			guide = f.Position
		}
	}
	if counts[guide] == 1 {
		// No key inside the island is known. Rewriting its largest file, into several, gives some.
		largest := slices.MaxFunc(island.Files, func(a, b coretable.FileOutline) int { return cmp.Compare(a.Bytes, b.Bytes) })
		if largest.Bytes <= catalog.PieceBytes(p.policy, p.partBytes) || largest.MinKey == largest.MaxKey && !p.splitsKeys {
			return nil
		}
		return []*wire.Part{largest.InPlace(nil)}
	}
	keys := startsOfFiles(island, guide, spacing*max(1, int(float64(counts[guide])/jobs)))
	for _, f := range island.Files {
		if first, end := keysWithin(&f, keys); first < end {
			parts = append(parts, f.InPlace(keys[first:end]))
		}
	}
	return parts
}

// startsOfFiles returns the first key of every so many files that a run has in an island, but not of its first.
func startsOfFiles(island *coretable.Island, run catalog.Position, step int) (keys [][]byte) {
	seen := 0
	for _, f := range island.Files {
		if f.Position == run {
			if seen > 0 && seen%step == 0 && (len(keys) == 0 || string(keys[len(keys)-1]) != f.MinKey) {
				keys = append(keys, []byte(f.MinKey))
			}
			seen++
		}
	}
	return keys
}

// packOf returns the part that merges some neighbouring islands. One that is large enough for slices is alone in its pack.
func (p *partPlanner) packOf(islands []coretable.Island) *wire.Part {
	part := catalog.PackOf(islands)
	if count := p.sliceCount(&islands[0]); count > 0 {
		part.Slices = p.slicesOf(&islands[0], count)
	}
	return part
}

// packs gathers neighbouring islands into jobs. An island that is spared ends a pack, whose outputs would overlap it.
func (p *partPlanner) packs(islands []coretable.Island) (parts []*wire.Part) {
	var (
		first, packedBytes int
		bytes              uint64
		others             []*wire.Part // Those that free no tombstone.
	)
	endBefore := func(end int) {
		// A lone small file would come out as it went in.
		if pack := islands[first:end]; slices.ContainsFunc(pack, func(island coretable.Island) bool { return p.frees(&island) }) {
			parts = append(parts, p.packOf(pack))
		} else if len(pack) > 1 || (len(pack) == 1 && len(pack[0].Files) > 1 && (!p.inOrder(&pack[0]) || p.hasSmallFiles(&pack[0]))) {
			others = append(others, p.packOf(pack))
		}
		first, bytes, packedBytes = end, 0, 0
	}
	for i := range islands {
		island := &islands[i]
		if p.leavesOut(islands, i) {
			endBefore(i)
			first = i + 1
			continue
		}
		sliced := p.sliceCount(island) > 0
		if sliced || i > 0 && !mayShareAPack(&islands[i-1], island) || p.jobsIn(bytes+island.Bytes, packedBytes+island.PackedBytes) > 1 {
			endBefore(i)
		}
		if bytes, packedBytes = bytes+island.Bytes, packedBytes+island.PackedBytes; sliced {
			endBefore(i + 1)
		}
	}
	endBefore(len(islands))
	// If not all fit, those that free tombstones go first, so that purge after purge gets through them.
	parts = fitRound(append(parts, others...))
	slices.SortStableFunc(parts, func(a, b *wire.Part) int { return slices.Compare(a.GetMinKey(), b.GetMinKey()) })
	return parts
}
