package format

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Progress is reported, and cancellation noticed, at every so many rows.
const rowsPerReport = 1024

// Merger returns the means for a worker to do jobs of the format. It is a [worker.Cutter].
func Merger(f Format) worker.Merger { return &merger{format: f} }

type merger struct {
	format Format
	store  distance
}

func (*merger) HonoursCuts() {}

func (r *merger) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	out, err := NewRunWriter(ctx, task, r.format)
	if err != nil {
		return worker.Result{}, err
	}
	defer out.Close()
	if whole, ok := out.codec.(FileMerger); ok {
		return r.mergeFiles(ctx, task, whole)
	}
	m := &merge{
		source: source{ctx: ctx, task: task, codec: out.codec, appendOnly: out.appendOnly, distance: &r.store},
		width:  r.store.width(), dropTombstones: task.Job.GetMayDropTombstones(),
	}
	m.learner, _ = out.codec.(Learner)
	if err := m.run(task.Job.GetInputs(), out.Add); err != nil {
		return worker.Result{}, err
	}
	files, err := out.EndRun()
	return worker.Result{Files: files, Drops: &m.drops}, err
}

// merge is one pass over runs of one cell.
type merge struct {
	source
	// width is how many runs are opened at once.
	width          int
	dropTombstones bool
	// learner is nil if the codec is none, or if nothing will be written.
	learner Learner
	drops   tampv1.Drops
}

// run passes to emit, in key order, each row that the table's merge rule keeps. runs are oldest first.
func (m *merge) run(runs []*tampv1.Run, emit func(*Row) error) error {
	if len(runs) == 0 {
		return nil
	}
	// Among equal keys the first cursor comes first: the newest, which hides the rest, or in an
	// append-only table the oldest, which keeps rows in the order of their arrival.
	cursors := make([]cursor, len(runs))
	cursorOf := func(run int) *cursor {
		if m.appendOnly {
			return &cursors[run]
		}
		return &cursors[len(runs)-1-run]
	}
	for i, run := range runs {
		*cursorOf(i) = cursor{source: &m.source, files: run.Files}
	}
	defer func() {
		for i := range cursors {
			cursors[i].close()
		}
	}()
	if err := start(m.ctx, cursors, m.width); err != nil {
		return err
	}
	for i := 0; i < len(runs) && m.learner != nil; i++ {
		for _, file := range runs[i].Files {
			if err := cursorOf(i).teach(m.learner, file); err != nil {
				return err
			}
		}
	}
	return m.drain(cursors, emit)
}

func (m *merge) drain(cursors []cursor, emit func(*Row) error) error {
	var lastKey []byte
	tree := newTournament(cursors)
	for rows := uint64(0); !tree.winner().done; rows++ {
		if rows%rowsPerReport == 0 {
			m.task.Progress()
			if err := m.ctx.Err(); err != nil {
				return err
			}
		}
		c := tree.winner()
		switch {
		case !m.appendOnly && rows > 0 && bytes.Equal(c.row.Key, lastKey):
			m.drops.Overwritten++
			m.drops.Digest += c.hash
		case c.row.Deleted && m.dropTombstones:
			m.drops.Tombstones++
			m.drops.Digest += c.hash
		default:
			if err := emit(&c.row); err != nil {
				return err
			}
		}
		lastKey = append(lastKey[:0], c.row.Key...)
		if err := c.next(); err != nil {
			return err
		}
		tree.replay()
	}
	return nil
}

// tournament is a tree of losers. It finds the least row in one comparison a level, where a heap needs two.
type tournament struct {
	cursors []cursor
	// nodes[0] is the winner. Each other holds the loser of a match; cursor i's first is at (len+i)/2.
	nodes []player
}

type player struct {
	// prefix is the start of the cursor's key. It settles most matches.
	prefix uint64
	cursor int
}

func newTournament(cursors []cursor) *tournament {
	t := &tournament{cursors: cursors, nodes: make([]player, len(cursors))}
	t.nodes[0] = t.play(1)
	return t
}

func (t *tournament) winner() *cursor { return &t.cursors[t.nodes[0].cursor] }

// play fills a subtree and returns its winner.
func (t *tournament) play(node int) player {
	if node >= len(t.nodes) {
		return t.player(node - len(t.nodes))
	}
	a, b := t.play(2*node), t.play(2*node+1)
	if t.beats(b, a) {
		a, b = b, a
	}
	t.nodes[node] = b
	return a
}

// replay finds the new winner after the last one moved.
func (t *tournament) replay() {
	p := t.player(t.nodes[0].cursor)
	for node := (len(t.nodes) + p.cursor) / 2; node > 0; node /= 2 {
		if t.beats(t.nodes[node], p) {
			p, t.nodes[node] = t.nodes[node], p
		}
	}
	t.nodes[0] = p
}

func (t *tournament) player(i int) player {
	if t.cursors[i].done {
		return player{math.MaxUint64, i}
	}
	var prefix [8]byte
	copy(prefix[:], t.cursors[i].row.Key)
	return player{binary.BigEndian.Uint64(prefix[:]), i}
}

func (t *tournament) beats(a, b player) bool {
	if a.prefix != b.prefix {
		return a.prefix < b.prefix
	}
	x, y := &t.cursors[a.cursor], &t.cursors[b.cursor]
	if x.done || y.done {
		return !x.done
	}
	order := bytes.Compare(x.row.Key, y.row.Key)
	return order < 0 || order == 0 && a.cursor < b.cursor
}
