package sim

import (
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A block is the tokens that a writer has left for one shard.
type block struct {
	lease *tampv1.Lease
	used  uint32
	// askedAt is when the writer sent its request.
	askedAt time.Duration
}

// begin gets a lease for an ingest, or nil. In a run with blocks it makes no call where it can help it. Unlike package
// client, it never hears that a table has changed until a verdict says so, which tries the catalog harder.
func (w *writer) begin(table string, done func(*tampv1.Lease)) {
	known := w.known[table]
	if known == nil || !w.plan.blocks {
		w.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table, Writer: xxhash.Sum64String(w.name)}}}, func(a *tampv1.Answer) {
			if w.known[table] = a.GetLease(); a.GetLease().GetAskAgain() && !w.misbehaves() {
				delete(w.known, table)
			}
			if strings.Contains(a.GetRefusal().GetReason(), "above its target") {
				w.reach("writer slowed by a deep cell")
			}
			done(a.GetLease())
		})
		return
	}
	shard := rules.ShardOf(table, w.plan.genesis.GetShards())
	b := w.blocks[shard]
	if b == nil || b.used == b.lease.GetBlockTokens() || w.now > b.askedAt+3*w.plan.lease() && !w.misbehaves() {
		w.takeBlock(shard, func(taken bool) {
			if !taken {
				delete(w.known, table)
			}
			w.begin(table, done)
		})
		return
	}
	first := b.lease.GetToken()
	if first.GetIncarnation() != known.GetToken().GetIncarnation() {
		delete(w.known, table)
		delete(w.blocks, shard)
		w.begin(table, done)
		return
	}
	b.used++
	token := &tampv1.Token{
		Incarnation: first.GetIncarnation(), Shard: shard, Counter: first.GetCounter() + uint64(b.used),
		TableId: known.GetTableId(), Revision: known.GetRevision(),
	}
	prefix := fmt.Sprintf("%s/%d-", path.Dir(known.GetPrefix()), token.GetCounter())
	if token.GetCounter()%3 != 0 { // A client may leave the lane out.
		prefix = rules.PrefixIn(path.Dir(known.GetPrefix())+"/", token.GetCounter())
	}
	done(&tampv1.Lease{Token: token, DurationMs: b.lease.GetDurationMs(), Prefix: prefix, Table: known.GetTable(), Store: b.lease.GetStore()})
	// This may close the token that was just taken, with its result on the way.
	if w.misbehaves() && w.oneIn(3) {
		w.after(w.between(0, 100*ms), func() {
			w.reach("block released")
			w.call(&tampv1.Call{Request: &tampv1.Call_Release{Release: &tampv1.ReleaseRequest{Token: first}}}, func(*tampv1.Answer) {})
		})
		delete(w.blocks, shard)
	}
}

func (w *writer) takeBlock(shard uint32, done func(taken bool)) {
	b, request := &block{askedAt: w.now}, &tampv1.TakeBlockRequest{Shard: shard, Count: pick[uint32](w.world, 1, 4, 16, 300)}
	w.call(&tampv1.Call{Request: &tampv1.Call_TakeBlock{TakeBlock: request}}, func(a *tampv1.Answer) {
		b.lease = a.GetLease()
		if b.lease != nil {
			w.blocks[shard] = b
		}
		done(b.lease != nil)
	})
}
