package client

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The client forgets every table when it has learnt this many, so that its memory is bounded.
const maxKnownTables = 1 << 17

// blocks begins ingests without a call. The first ingest into a table goes to the cluster, and its lease tells the
// client the table's id, spec and folder. Later ones put those together with a token from a block of the table's shard.
//
// Safety does not rest on this memory: the catalog judges each commit, and one whose table has changed is late. To
// make that rare, each shard has an epoch that changes with its tables, and the node tells the client when it does.
// The client counts such news. A table is current if it was asked for after the last news of its shard.
type blocks struct {
	client *Client
	tables sync.Map // From a name to its *knownTable.
	learnt atomic.Int64
	news   atomic.Uint64
	// shards has one entry for each shard of which a node has given the epoch. Only the session's receiver replaces it.
	shards atomic.Pointer[[]*credit]
}

// A knownTable is what one call to begin an ingest has taught the client, or will. While that call is under way, all
// the table's writers wait for it. So a throttled table costs the cluster one call, however many writers it has.
type knownTable struct {
	// known is set once the fields down to answer are. They are what each ingest needs, side by side.
	known  atomic.Bool
	credit *credit // Nil if the table cannot be used with blocks.
	origin *origin
	news   uint64
	folder string
	spec   *tampv1.TableSpec
	store  *tampv1.Store

	id, revision, durationMs uint64
	storeMoved               bool

	answer   *tampv1.Answer
	name     string
	asking   *call
	answered chan struct{}

	mu      sync.Mutex
	waiters int
	// The answer's own lease has a holder, or has no waiter left to take it.
	claimed bool
}

func (b *blocks) begin(ctx context.Context, name string) (*Ingest, error) {
	for {
		t := b.table(name)
		if !t.known.Load() {
			if ingest, err := b.await(ctx, t); ingest != nil || err != nil {
				return ingest, err
			}
			if !t.known.Load() {
				continue
			}
		}
		switch {
		case t.credit == nil || !t.credit.current.Load():
			return b.beginByCall(ctx, name)
		case t.news < t.credit.changedAt.Load():
			b.tables.CompareAndDelete(name, t)
			continue
		}
		now := b.client.now()
		turn, err := t.credit.take(ctx, t.origin, now)
		if err != nil {
			return nil, err
		}
		if turn.counter == 0 {
			if turn.outdated {
				b.tables.CompareAndDelete(name, t)
			}
			defer t.credit.called()
			return b.beginByCall(ctx, name)
		}
		if turn.waited {
			now = b.client.now()
		}
		if t.news >= t.credit.changedAt.Load() {
			return b.beginWith(ctx, t, turn.counter, now), nil
		}
	}
}

// beginAtOnce begins an ingest if that needs no waiting, and otherwise returns nil.
func (b *blocks) beginAtOnce(ctx context.Context, name string, now time.Duration) *Ingest {
	t := b.table(name)
	if !t.known.Load() || t.credit == nil || !t.credit.current.Load() || t.news < t.credit.changedAt.Load() {
		return nil
	}
	counter := t.credit.takeAtOnce(t.origin, now)
	if counter == 0 {
		return nil
	}
	return b.beginWith(ctx, t, counter, now)
}

func (b *blocks) table(name string) *knownTable {
	t, ok := b.tables.Load(name)
	if !ok {
		if b.learnt.Add(1)%maxKnownTables == 0 {
			b.tables.Clear()
		}
		t, _ = b.tables.LoadOrStore(name, &knownTable{name: name, answered: make(chan struct{})})
	}
	return t.(*knownTable)
}

// await waits for a table's call, and makes it if nobody has. The first waiter to wake gets its lease, and the
// others get nothing. Only the one that made the call gets its error, which may be older than the others' own calls.
func (b *blocks) await(ctx context.Context, t *knownTable) (*Ingest, error) {
	t.mu.Lock()
	if t.claimed {
		t.mu.Unlock()
		return nil, nil
	}
	first := t.asking == nil
	if first {
		t.asking = newPatientCall(b.client.beginCall(t.name), func(answer *tampv1.Answer) { b.learn(t, answer) })
	}
	t.waiters++
	t.mu.Unlock()
	session := b.client.session
	if first {
		session.ask(t.asking)
	}

	select {
	case <-t.answered:
	case <-b.client.waits.done(ctx):
		if b.leave(t) {
			return nil, session.cancelledError(t.asking, ctx.Err())
		}
		<-t.answered
	}
	err := answerError(t.answer)
	if err != nil && first {
		return nil, err
	}
	t.mu.Lock()
	claimed := t.claimed
	t.claimed = true
	t.mu.Unlock()
	if claimed || err != nil {
		return nil, nil
	}
	ingest := &Ingest{Lease: &Lease{Lease: t.answer.GetLease(), parent: ctx, outlives: true}}
	b.client.hold(ingest.Lease, b.client.now())
	return ingest, nil
}

// leave gives up waiting, and the last waiter gives up the call too. It returns false if that is too late.
func (b *blocks) leave(t *knownTable) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters--
	if t.waiters > 0 || t.claimed {
		return true
	}
	if !b.client.session.cancel(t.asking, ignore) {
		return false
	}
	t.claimed = true
	b.tables.CompareAndDelete(t.name, t)
	return true
}

func (b *blocks) learn(t *knownTable, answer *tampv1.Answer) {
	lease := answer.GetLease()
	t.answer, t.folder = answer, lease.GetPrefix()[:strings.LastIndexByte(lease.GetPrefix(), '/')+1]
	if shards := b.credits(); lease != nil && !lease.GetAskAgain() && int(lease.GetToken().GetShard()) < len(shards) {
		t.credit, t.news = shards[lease.GetToken().GetShard()], t.asking.news
		t.origin, t.spec, t.store = t.credit.originOf(lease), lease.GetTable(), lease.GetStore()
		t.id, t.revision, t.durationMs, t.storeMoved = lease.GetTableId(), lease.GetRevision(), lease.GetDurationMs(), lease.GetStoreMoved()
	} else {
		b.tables.CompareAndDelete(t.name, t)
	}
	t.known.Store(true)
	close(t.answered)
}

func (b *blocks) beginByCall(ctx context.Context, name string, capabilities ...string) (*Ingest, error) {
	ingest := &Ingest{Lease: &Lease{}}
	if err := b.client.acquire(ctx, b.client.beginCall(name, capabilities...), ingest.Lease); err != nil {
		return nil, err
	}
	return ingest, nil
}

// beginWith makes the lease that the cluster would have granted with this counter.
func (b *blocks) beginWith(ctx context.Context, t *knownTable, counter uint64, now time.Duration) *Ingest {
	// One allocation serves the whole ingest.
	m := new(struct {
		ingest  Ingest
		held    Lease
		granted tampv1.Lease
		token   tampv1.Token
	})
	m.token.Incarnation, m.token.Shard, m.token.Counter = t.origin.incarnation, t.credit.shard, counter
	m.token.TableId, m.token.Revision = t.id, t.revision
	m.granted.Token, m.granted.DurationMs, m.granted.Store, m.granted.StoreMoved = &m.token, t.durationMs, t.store, t.storeMoved
	m.granted.Table, m.granted.TableId, m.granted.Revision = t.spec, t.id, t.revision
	m.granted.Prefix = rules.PrefixIn(t.folder, counter)
	m.held.Lease, m.held.parent, m.held.outlives = &m.granted, ctx, true
	m.ingest.Lease, m.ingest.table = &m.held, t
	b.client.hold(&m.held, now)
	return &m.ingest
}

// heed forgets a table if a verdict shows that asking the cluster would tell its next writer something.
func (b *blocks) heed(t *knownTable, verdict *tampv1.Verdict) {
	lost := verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_LATE || verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_TOO_OLD
	if (lost || verdict.GetAskAgain()) && b.tables.CompareAndDelete(t.name, t) && lost {
		t.credit.discard()
	}
}

// forget is for a table that this client has changed, so that its next ingest cannot race with the news.
func (b *blocks) forget(table string) { b.tables.Delete(table) }

func (b *blocks) forgetAll() { b.tables.Clear() }

func (b *blocks) credits() []*credit {
	if shards := b.shards.Load(); shards != nil {
		return *shards
	}
	return nil
}

// hear takes the epochs from a node. A shard whose epoch is 0 or missing is out of touch, and its
// ingests go to the cluster until there is word of it again.
func (b *blocks) hear(epochs []uint64) {
	shards := b.credits()
	for len(shards) < len(epochs) {
		shards = append(shards, &credit{client: b.client, shard: uint32(len(shards)), size: minBlockTokens})
	}
	b.shards.Store(&shards)
	for i, c := range shards {
		inTouch := i < len(epochs) && epochs[i] != 0
		if inTouch && epochs[i] != c.epoch {
			c.epoch = epochs[i]
			c.changedAt.Store(b.news.Add(1))
		}
		if epochs == nil {
			c.epoch = 0 // The session may have ended in a power cut. A new lease will tell: see originOf.
		}
		c.current.Store(inTouch)
	}
}

func (b *blocks) close() {
	for _, c := range b.credits() {
		c.close()
	}
}
