// Package erasure takes a deletion of rows from "done" to "erased".
//
// The rule is that a deletion is called erased only after the store was searched, and nothing was found that may have
// its rows. The catalog's erased.go makes that judgement. This package does the steps that need a leader or the store.
//
// Take a deletion of the key "alice", which was the first key of a file:
//
//  1. The collector deletes the replaced file, once no reader or backup needs it. The chain still has "alice", in the
//     link that committed the file and in the one that has the request.
//  2. This chore logs a purge. The catalog forgets the deletion's description, and every replica rewrites its segments,
//     which may have the file's freed record.
//  3. The shipper writes a checkpoint from the rewritten segments. After the delete delay it trims the earlier links,
//     unless a backup needs them.
//  4. This chore searches the store (search.go), and logs what it found. The result counts until the store may have got
//     objects back, as after a move or a rollback. The search is then repeated. Most places are also
//     searched once a day, in case someone has copied old objects back.
//
// If a writer replays the commit that had "alice", the steps begin again from the second.
//
// To add a kind of holder that the catalog knows of, add it to the list in erased.go. To add one that only the store
// can show, add it to the list in search.go.
package erasure

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// The chore reads its own replica this often, and rests longer if there are many tables to read.
	rest, restPerTable = 500 * time.Millisecond, 2 * time.Millisecond
	// It reads so many tables in one visit to the shard's loop, and purges so many in one entry.
	tablesPerVisit, tablesPerPurge = 16, 256
	// A request to the store or to another shard is repeated after this part of the time that it has been repeated for.
	waitPerRepeat, shortestRepeat, longestRepeat = 8, time.Second, 10 * time.Minute
	// A purge rewrites the shard's whole catalog. Purges are spaced so that this averages no more than so many bytes a second.
	purgedBytesPerSecond = 256 << 10
	// They are also a delete delay apart, up to this, since no link is trimmed sooner anyway.
	longestPurgeGap = time.Hour
	// The search for a table's erased rows is repeated this often.
	searchAgainEvery = 24 * time.Hour
)

// A Shard is a replica that can log commands in any shard.
type Shard interface {
	chores.Shard
	chores.Logger
}

// Store is what a search needs of an object store. The methods are those of s3store.Store.
type Store interface {
	chain.Store
	KeepsDeleted(ctx context.Context) (string, error)
	ListMultiparts(ctx context.Context, prefix string) ([]s3store.Multipart, error)
	WalkChildren(ctx context.Context, folder string, visit func(path string)) error
}

// Chore returns the chore of one replica. It calls open for every use of the store.
func Chore(env chores.Env, genesis *tampv1.Genesis, id uint32, shard Shard, open func(*tampv1.Store) (Store, error)) chores.Chore {
	e := &eraser{env: env, genesis: genesis, id: id, shard: shard, open: open, searchedOn: map[catalog.TableID]int64{}, lastEditions: map[request]int64{}}
	return chores.Chore{Name: "erasing deleted rows", Step: e.step, Idle: rest, Pause: func() { e.repeats = nil }}
}

type eraser struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   Shard
	open    func(*tampv1.Store) (Store, error)

	purgedAt time.Time
	// repeats paces the requests that were made while the store had the mark repeatsIn.
	repeats   map[request]repeat
	repeatsIn uint64
	// searchedOn has the day on which each table's erased rows were last searched for, or on which this process first met them.
	searchedOn map[catalog.TableID]int64
	// lastEditions stands in for that field of the deletions that were done below level 6.
	lastEditions map[request]int64
}

// A request is the question to the bucket if it is zero. Otherwise it is for a table: to ask about its sources, or to search for its rows.
type request struct {
	table    catalog.TableID
	searches bool
	// The latest deletion that it is for, so that a new one does not inherit a long rest.
	deletion uint64
}

type repeat struct{ first, last time.Time }

// isDue notes that a request is being made, unless it is too soon to repeat it.
func (e *eraser) isDue(r request) bool {
	now := e.env.Now()
	past, repeated := e.repeats[r]
	if !repeated {
		past.first = now
	} else if now.Sub(past.last).Abs() < min(max(past.last.Sub(past.first)/waitPerRepeat, shortestRepeat), longestRepeat) {
		return false
	}
	e.repeats[r] = repeat{past.first, now}
	return true
}

// dayOf numbers a table's days. Each table's begin at another time, so that a shard's searches are spread out.
func (e *eraser) dayOf(table catalog.TableID) int64 {
	const step = 97 * time.Second
	return e.env.Now().Add(time.Duration(table%(1<<20))*step).Unix() / int64(searchAgainEvery.Seconds())
}

func (e *eraser) isDueAgain(work catalog.ErasureWork) bool {
	if _, met := e.searchedOn[work.Table]; !met && len(work.Erased) > 0 {
		e.searchedOn[work.Table] = e.dayOf(work.Table)
	}
	return len(work.Erased) > 0 && e.searchedOn[work.Table] != e.dayOf(work.Table)
}

// lastEditionOf returns the highest number of an edition that may have a deletion's rows. If the deletion has not noted that,
// it is the table's last edition when this process first asks.
func (e *eraser) lastEditionOf(work catalog.ErasureWork, d *wire.SavedDeletion) int64 {
	if d.LastEdition != nil || slices.Contains(work.Erased, d) {
		return d.GetLastEdition()
	}
	r := request{table: work.Table, deletion: d.Shown.Request}
	if _, asked := e.lastEditions[r]; !asked {
		e.lastEditions[r] = work.LastEdition
	}
	return e.lastEditions[r]
}

// A view is what a step takes from its replica.
type view struct {
	mark        uint64
	level       uint32
	store       *tampv1.Store
	root        string
	bucketKeeps string
	purgeGap    time.Duration
	// work has the tables with a deletion that is done, and that may need a purge or a search.
	work   []catalog.ErasureWork
	tables int
}

func (e *eraser) view(ctx context.Context) (v view, err error) {
	for after, more := catalog.TableID(0), true; more && err == nil; {
		more = false
		err = e.shard.Inspect(ctx, func(c *catalog.Reader) {
			if c.Level() < wire.Level5 || !c.HasStore() || !c.Chain().MayDelete() || c.RefuseWrite() != nil || after != 0 && v.mark != c.StoreMark() {
				v.work = nil
				return
			}
			v.mark, v.store, v.root, v.bucketKeeps = c.StoreMark(), c.ChainStore(), c.Settings().GetRoot(), c.Purges().GetBucketKeeps()
			v.level = c.Level()
			for t := range c.TablesWithEndedDeletions(after) {
				if work := c.ErasureWork(t); work.Waits || len(work.BesideSources) > 0 || e.isDueAgain(work) {
					v.work = append(v.work, work)
				}
				after, v.tables = t.ID(), v.tables+1
				if more = v.tables%tablesPerVisit == 0; more {
					return
				}
			}
			if len(v.work) > 0 {
				v.purgeGap = purgeGap(c)
			}
		})
	}
	return v, err
}

func purgeGap(c *catalog.Reader) time.Duration {
	var live uint64
	if c.Pager().HasDisk() {
		_, live = c.Pager().Writer().Bytes()
	}
	return max(min(c.DeleteDelay(), longestPurgeGap), time.Duration(live/purgedBytesPerSecond)*time.Second)
}

func (e *eraser) step(ctx context.Context) (time.Duration, error) {
	v, err := e.view(ctx)
	pause := max(rest, time.Duration(v.tables)*restPerTable)
	if err != nil || len(v.work) == 0 {
		e.repeats = nil
		return pause, err
	}
	if e.repeats == nil || e.repeatsIn != v.mark {
		e.repeats, e.repeatsIn = map[request]repeat{}, v.mark
	}
	store, err := e.open(v.store)
	if err != nil {
		return 0, err
	}
	// One table's trouble holds up no other.
	failure := e.purge(ctx, v)
	if slices.ContainsFunc(v.work, func(w catalog.ErasureWork) bool { return w.Waits }) && e.isDue(request{}) {
		if err := e.askBucket(ctx, &v, store); err != nil {
			return 0, err
		}
	}
	canSearch := v.bucketKeeps == "" || s3store.KeepsOnlyVersions(v.bucketKeeps)
	for _, work := range v.work {
		if n := len(work.ToSearch); n > 0 && canSearch && e.isDue(request{work.Table, true, work.ToSearch[n-1].Shown.Request}) {
			if err := e.searchEverywhere(ctx, v, store, work); err != nil {
				failure = err
			} else if len(work.Erased) == 0 {
				e.searchedOn[work.Table] = e.dayOf(work.Table)
			}
		}
		if e.isDueAgain(work) && e.isDue(request{table: work.Table, searches: true}) {
			if err := e.search(ctx, v, store, work, work.Erased, dailyPlaces); err != nil {
				failure = err
			} else {
				e.searchedOn[work.Table] = e.dayOf(work.Table)
			}
		}
	}
	return pause, failure
}

// askBucket lets a deletion name the bucket's versioning from the start, and not only once all else has gone.
func (e *eraser) askBucket(ctx context.Context, v *view, store Store) error {
	keeps, err := store.KeepsDeleted(ctx)
	if err != nil || keeps == v.bucketKeeps {
		return err
	}
	v.bucketKeeps = keeps
	_, err = e.log(ctx, e.id, &wire.ErasureStep{StoreMark: v.mark, Step: &wire.ErasureStep_BucketKeeps{BucketKeeps: keeps}})
	return err
}

func (e *eraser) log(ctx context.Context, shard uint32, step *wire.ErasureStep) (*wire.ErasureOutcome, error) {
	outcome, err := e.shard.Log(ctx, shard, &wire.Command{Level: catalog.LevelOfErasureStep(step), Op: &wire.Command_Erasure{Erasure: step}})
	if err == nil && outcome.GetErasure() == nil {
		err = fmt.Errorf("shard %d did not take a step of an erasure: %v", shard, outcome)
	}
	return outcome.GetErasure(), err
}

// purge begins one for the deletions whose files have gone.
func (e *eraser) purge(ctx context.Context, v view) (failure error) {
	if e.env.Now().Sub(e.purgedAt).Abs() < v.purgeGap {
		return nil
	}
	var tables []*wire.PurgedTable
	begun := map[uint32]*wire.ShardPurge{}
	for _, work := range v.work {
		asking := request{table: work.Table}
		if n := len(work.ToPurge); n > 0 {
			asking.deletion = work.ToPurge[n-1]
		} else if len(work.BesideSources) == 0 {
			continue
		}
		if len(tables) == tablesPerPurge || work.Source != 0 && !e.isDue(asking) {
			continue
		}
		if purged, err := e.planPurge(ctx, v, work, begun); err != nil {
			failure = err
		} else if purged != nil {
			tables = append(tables, purged)
		}
	}
	if len(tables) == 0 {
		return failure
	}
	// The link of the purge's checkpoint stays, so the requests must be in an earlier one. A deletion that finds no rows is done at once.
	if err := chores.Settle(ctx, e.shard, e.id); err != nil {
		return err
	}
	if _, err := e.log(ctx, e.id, &wire.ErasureStep{StoreMark: v.mark, Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{Tables: tables}}}); err != nil {
		return err
	}
	e.purgedAt = e.env.Now()
	return failure
}
