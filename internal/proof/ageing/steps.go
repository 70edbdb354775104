package ageing

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These ages are by the driver's own time.
const (
	retainedFor = 56 * Window
	// Writes and reads go back this far.
	reach = 52 * Window
)

var (
	joinSteps  = []*tampv1.JoinStep{{Seconds: shortJoin, AgeSeconds: 2 * Window}, {Seconds: LongJoin, AgeSeconds: 10 * Window}}
	partitions = []string{"", "a", "b"}
)

func (d *Driver) oneIn(n int) bool { return d.IntN(n) == 0 }

// anyTime returns a multiple of a length.
func (d *Driver) anyTime(length int64) int64 { return (d.now - d.Int64N(reach)) / length * length }

func (d *Driver) anyCells() *tampv1.Cells {
	cells := &tampv1.Cells{}
	if d.oneIn(2) {
		cells.Partition = &partitions[d.IntN(len(partitions))]
	}
	if length := []int64{0, Window, shortJoin, LongJoin}[d.IntN(4)]; length != 0 {
		first := d.anyTime(length)
		cells.MinWindow, cells.MaxWindow = &first, new(first+length*(1+d.Int64N(2))-1)
	}
	return cells
}

func (d *Driver) anyRows() Choice {
	rows := Choice{Cells: d.anyCells()}
	if d.oneIn(3) {
		rows.Series = new(d.IntN(Series))
	}
	if d.Tied && d.oneIn(3) {
		rows.User = new(d.IntN(Users))
	}
	if d.Tied && d.oneIn(3) {
		rows.From = d.anyTime(Bucket)
		rows.Until = rows.From + Bucket*(1+d.Int64N(12))
	}
	return rows
}

// newRows are mostly recent. One in three is late.
func (d *Driver) newRows() (rows []Row) {
	for range 1 + d.IntN(3) {
		partition, window := partitions[d.IntN(len(partitions))], d.now-d.Int64N(3)*Window
		if d.oneIn(3) {
			window = d.anyTime(Window)
		}
		for range 1 + d.IntN(8) {
			r := Row{Partition: partition, Time: window + Tick*d.Int64N(Window/Tick), Series: d.IntN(Series), User: d.IntN(Users)}
			group := r.identity()
			if r.Serial = d.serials[group]; r.Serial == serials || d.NewestWins && slices.ContainsFunc(rows, func(other Row) bool { return other.key() == r.key() }) {
				continue
			}
			d.serials[group]++
			r.Tombstone = d.NewestWins && !d.Tied && d.oneIn(5)
			rows = append(rows, r)
		}
	}
	return rows
}

func (d *Driver) commit(ctx context.Context, rows []Row, replaced *tampv1.Replacement) error {
	err := d.insist(ctx, func() error { return d.Commit(ctx, d.sequence+1, rows, replaced) })
	if err == nil {
		d.sequence++
	}
	return err
}

func (d *Driver) write(ctx context.Context) error {
	rows := d.newRows()
	err := d.commit(ctx, rows, nil)
	if err == nil {
		d.model.write(rows, d.NewestWins)
	}
	return d.excuse("writes", err, d.mayBeUncorrectable(rows))
}

// scan returns no listing if it was rightly refused.
func (d *Driver) scan(ctx context.Context, q Query) (listing *tampv1.Listing, rows []Row, err error) {
	err = d.insist(ctx, func() (err error) {
		listing, rows, err = d.Scan(ctx, q)
		return err
	})
	switch {
	case err != nil && d.Tied && !q.WholeCells:
		return nil, nil, d.excuse("scans", err)
	case err != nil:
		return nil, nil, d.excuse("scans", err, mayCut(q.Cells))
	}
	d.Counts["scans"]++
	d.Counts["scanned rows"] += len(rows)
	if slices.ContainsFunc(listing.Runs, func(run *tampv1.Run) bool { return run.WindowSeconds > 0 }) {
		d.Counts["scans of joined cells"]++
	}
	if slices.ContainsFunc(rows, func(r Row) bool { return r != d.model[r.identity()].Row }) {
		d.Counts["scans of folded rows"]++
	}
	d.model.expire(listing.Table.Retention)
	return listing, rows, d.model.check(q.Choice, rows, d.downsampledBefore())
}

func (d *Driver) scanSome(ctx context.Context) error {
	_, _, err := d.scan(ctx, Query{Choice: d.anyRows()})
	return err
}

func (d *Driver) follow(ctx context.Context) error {
	if d.followed.Cells == nil || d.oneIn(12) {
		d.followed = d.anyRows()
	}
	_, _, err := d.scan(ctx, Query{Choice: d.followed, Follow: true})
	return err
}

// behind returns how far the driver's time is behind the cluster's, which must be added to any age.
func (d *Driver) behind() int64 { return d.Now().Unix() - d.now }

func (d *Driver) advance(ctx context.Context) error {
	d.now += Window * (1 + d.Int64N(6))
	joining := &tampv1.Joining{KeysDecideWindows: !d.Tied}
	for _, step := range joinSteps {
		joining.Steps = append(joining.Steps, &tampv1.JoinStep{Seconds: step.Seconds, AgeSeconds: step.AgeSeconds + d.behind()})
	}
	return d.excuse("new ages", d.alter(ctx, &tampv1.AlterTableRequest{Joining: joining, Downsampling: d.downsampling(), MergingPaused: new(false)}))
}

func (d *Driver) retain(ctx context.Context) error {
	r := &tampv1.Retention{Seconds: uint64(retainedFor + d.behind()), WindowSeconds: Window, Cutoff: d.now - retainedFor - Window}
	d.model.expire(r)
	return d.excuse("cutoffs", d.alter(ctx, &tampv1.AlterTableRequest{Retention: r}))
}

// A drop or a deletion can happen to equal one that a recovery has undone. The model means it to take the later rows too.
const repeatsALostRemoval = "a recovery has undone this very removal"

func (d *Driver) drop(ctx context.Context) error {
	dropped := Choice{Cells: d.anyCells()}
	if dropped.Cells.MinWindow == nil {
		return nil
	}
	err := d.alter(ctx, &tampv1.AlterTableRequest{Drop: dropped.Cells})
	if refusedFor(err, repeatsALostRemoval) {
		err = d.alter(ctx, &tampv1.AlterTableRequest{Drop: dropped.Cells, LaterRowsToo: true})
	}
	if err == nil {
		d.model.remove(func(e entry) bool { return dropped.has(e.Row) })
	}
	return d.excuse("drops", err, mayCut(dropped.Cells))
}

// replace reads some cells in one step, and in a later one writes back all but one of their rows. The model loses only that one.
// So if the guard has let a write or a deletion pass, a scan shows it.
func (d *Driver) replace(ctx context.Context) error {
	if d.read == nil {
		cells := d.anyCells()
		listing, rows, err := d.scan(ctx, Query{Choice: Choice{Cells: cells}, WholeCells: true})
		if err == nil && len(rows) > 0 && cells.MinWindow != nil {
			d.read, d.readRows = client.CellsRead(listing.Table, cells, listing.Runs), rows
			d.read.RemoveRows = true
			for i, r := range rows {
				rows[i] = d.model[r.identity()].Row
			}
		}
		return err
	}
	read, lost := d.read, d.readRows[0]
	d.read, read.KeysStay = nil, true
	err := d.commit(ctx, d.readRows[1:], read)
	if err == nil {
		delete(d.model, lost.identity())
	}
	return d.excuse("replacements", err, "read them again", "read the cells again", "has expired", mayCut(read.Cells))
}

func (d *Driver) deleteRows(ctx context.Context) error {
	rows, request := d.anyRows(), d.Uint64()|1
	if rows.Series == nil && rows.Until == 0 || rows.Cells.MinWindow == nil {
		rows.User = new(d.IntN(Users))
	}
	table, err := d.get(ctx)
	if err != nil {
		return err
	}
	for before := table; ; {
		// After a recovery, the table takes no deletion until the operator has resumed those that are open.
		err = d.insist(ctx, func() error { return d.Delete(ctx, table, request, rows) })
		if !refusedFor(err, "a recovery has paused the open deletions") {
			break
		}
		after, getErr := d.get(ctx)
		if getErr != nil {
			return getErr
		}
		// A pause that came and went between the two looks has raised the revision.
		if paused := before.DeletionsPaused || after.DeletionsPaused || after.Revision > before.Revision; !paused || !d.Rest(ctx) {
			break
		}
		before = after
		d.Counts["waits for paused deletions"]++
	}
	if err == nil {
		d.model.doom(rows, request)
		d.open = append(d.open, request)
	}
	return d.excuse("deletions", err, mayCut(rows.Cells), d.mayBeFolded(rows.Cells.GetMinWindow()))
}

func (d *Driver) cancelDeletion(ctx context.Context) error {
	if len(d.open) == 0 {
		return nil
	}
	return d.excuse("cancellations", d.insist(ctx, func() error { return d.CancelDeletion(ctx, d.open[len(d.open)-1]) }))
}

func (d *Driver) watchDeletions(ctx context.Context) error {
	var all []*tampv1.Deletion
	err := d.insist(ctx, func() (err error) {
		all, err = d.Deletions(ctx)
		return err
	})
	if err != nil {
		return d.excuse("lists of deletions", err)
	}
	var open []uint64
	for _, request := range d.open {
		switch i := slices.IndexFunc(all, func(d *tampv1.Deletion) bool { return d.Request == request }); {
		case i < 0:
			return violation("a deletion that was acknowledged is not among the table's")
		case all[i].State == tampv1.DeletionState_DELETION_STATE_OPEN:
			open = append(open, request)
		case all[i].State != tampv1.DeletionState_DELETION_STATE_CANCELLED:
			d.model.remove(func(e entry) bool { return slices.Contains(e.deletions, request) })
			d.Counts["finished deletions"]++
		}
	}
	d.open = open
	return nil
}
