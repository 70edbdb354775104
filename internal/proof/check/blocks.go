package check

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A block is a lease whose holder may begin an ingest with each of the tokens that follow its own, and tells nobody.
// The checker takes each such token for an ingest that was granted with the block.

// A block lasts this many times its duration.
const blockLeases = 4

func compareTokens(a, b token) int {
	return cmp.Or(cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.shard, b.shard), cmp.Compare(a.counter, b.counter))
}

// blockOf returns the block that has a token, other than as its own, or nil.
func (c *Checker) blockOf(t token) *lease {
	n := sort.Search(len(c.blocks), func(i int) bool { return compareTokens(c.blocks[i].token, t) >= 0 })
	if n == 0 {
		return nil
	}
	b := c.blocks[n-1]
	if b.token.incarnation != t.incarnation || b.token.shard != t.shard || t.counter-b.token.counter > b.tokens {
		return nil
	}
	return b
}

// resolveBlocks grants the tokens of blocks that were used. It comes before any other lease is resolved.
func (c *Checker) resolveBlocks() {
	slices.SortFunc(c.blocks, func(a, b *lease) int { return compareTokens(a.token, b.token) })
	for _, b := range c.blocks {
		c.resolveBlock(b)
	}
	for _, l := range c.leaseOrder {
		switch b := c.blockOf(l.token); {
		case b == nil:
		case l.kind != unissued:
			c.violate(4, "token reused", by(b.granted, l.granted), "%v was granted by itself, and in a block", l.token)
		case c.tables[l.declaredTable] != nil && c.tables[l.declaredTable].name != nil:
			c.verified("tokens from blocks")
			c.grantFrom(b, l, c.tables[l.declaredTable])
		}
	}
}

func (c *Checker) grantFrom(b, l *lease, t *table) {
	l.kind, l.block, l.granted, l.duration, l.table, l.name = ingest, b, b.granted, b.duration, t, t.name
	l.prefix = fmt.Sprintf("%s/%08x/%d/%c%d-", c.settings.GetRoot(), l.token.incarnation, t.id, 'a'+l.token.counter%26, l.token.counter)
	c.byPrefix[l.prefix], c.byPrefix[l.plainPrefix()] = l, l
	t.leases = append(t.leases, l)
}

// plainPrefix is the lease's prefix without its lane, which a client may use instead.
func (l *lease) plainPrefix() string {
	return fmt.Sprintf("%s/%d-", path.Dir(l.prefix), l.token.counter)
}

// unheardIssuer returns the token of a block under which an object was put, although no call ever named it, or nil.
func (c *Checker) unheardIssuer(prefix string) *lease {
	folder := path.Dir(prefix)
	incarnation, _ := strconv.ParseUint(path.Base(path.Dir(folder)), 16, 32)
	id, _ := strconv.ParseUint(path.Base(folder), 10, 64)
	counter, _ := strconv.ParseUint(strings.TrimLeftFunc(strings.TrimSuffix(path.Base(prefix), "-"), unicode.IsLower), 10, 64)
	t := c.tables[id]
	if t == nil || t.name == nil {
		return nil
	}
	l := &lease{token: token{uint32(incarnation), t.shard, counter}}
	b := c.blockOf(l.token)
	if b == nil || c.leases[l.token] != nil {
		return nil
	}
	c.grantFrom(b, l, t)
	c.resolve(l)
	// The prefix must be just as Tamp writes it.
	return c.byPrefix[prefix]
}

// resolveBlockToken corrects the life of a token from a block. It lasts as long as the block, unless a renewal or an
// invalid result has made it an ordinary lease. Until then it is closed by the block's release, and by whatever would refuse a new ingest.
func (c *Checker) resolveBlockToken(l *lease) {
	if l.lastOpen != l.granted {
		return
	}
	l.givenUp, l.expiry = min(l.givenUp, l.block.givenUp, l.table.respecified), l.block.expiry
	for _, u := range l.uses {
		if renewal := (deadline{u.sent, l.duration}); !u.release {
			l.expiry = c.sooner(l.expiry, c.sooner(renewal, deadline{u.sent, millis(c.settings.GetNoProgressMs())}))
		}
		if u.sent < l.table.importEnded {
			l.givenUp = min(l.givenUp, l.table.importBegan)
		}
	}
}

func (c *Checker) sooner(a, b deadline) deadline {
	if c.earliest(b) < c.earliest(a) {
		return b
	}
	return a
}

// noteClosings keeps the operators' calls that make a table refuse tokens from blocks.
func (c *Checker) noteClosings(at stamp, e *Admin) {
	if alter := e.GetAlter(); alter.GetFormatOptions() != "" || alter.GetExported() {
		t := c.table(alter.GetId())
		t.respecified = min(t.respecified, at.sent)
	}
	if request := e.GetImport(); request != nil && !request.GetDryRun() {
		t := c.table(request.GetId())
		if request.GetMore() {
			t.importBegan = min(t.importBegan, at.sent)
		} else if e.GetTable() != nil {
			t.importEnded = min(t.importEnded, at.received)
		}
	}
}

func (c *Checker) addBlock(l *lease, granted *tampv1.Lease) {
	l.tokens, c.blocks = uint64(granted.GetBlockTokens()), append(c.blocks, l)
}

func (c *Checker) resolveBlock(l *lease) {
	l.givenUp, l.lastOpen, l.expiry = c.closedFrom(l), l.granted, deadline{l.granted.sent, blockLeases * l.duration}
	l.acknowledged.received = never
	for _, u := range l.uses {
		if u.release {
			l.givenUp = min(l.givenUp, u.sent)
		}
	}
}
