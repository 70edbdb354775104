// Package top ranks tables by what their shards' leaders have counted, prices their requests, and joins the members' answers.
package top

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/core/usage"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	defaultLimit, maxLimit = 20, 1000
	// Dollars for a million requests: the list prices of S3 Standard in us-east-1.
	defaultWritePrice, defaultReadPrice = 5, 0.4
	maxPrice                            = 1e6
	month                               = 30 * 24 * time.Hour
)

// Orders are the figures by which tables can be ranked.
var Orders = map[string]func(*tampv1.Load) float64{
	"cost":    (*tampv1.Load).GetDollarsPerMonth,
	"commits": (*tampv1.Load).GetCommitsPerSecond,
	"bytes":   func(l *tampv1.Load) float64 { return l.IngestedBytesPerSecond + l.MergedBytesPerSecond },
	"workers": (*tampv1.Load).GetBusySlots,
}

// Complete checks a request, and fills in its defaults. The rest of the package takes only such requests.
func Complete(req *tampv1.TopRequest) error {
	req.Sort, req.Limit = cmp.Or(req.Sort, "cost"), cmp.Or(req.Limit, defaultLimit)
	req.WritePrice, req.ReadPrice = cmp.Or(req.WritePrice, new(float64(defaultWritePrice))), cmp.Or(req.ReadPrice, new(defaultReadPrice))
	if Orders[req.Sort] == nil {
		return fmt.Errorf("cannot sort by %.40q: choose one of %s", req.Sort, strings.Join(slices.Sorted(maps.Keys(Orders)), ", "))
	}
	if !utf8.ValidString(req.Prefix) {
		return fmt.Errorf("the prefix %.80q is not valid UTF-8, as every table's name is", req.Prefix)
	}
	if req.Limit > maxLimit {
		return fmt.Errorf("at most %d tables can be listed, not %d: give a prefix to see others", maxLimit, req.Limit)
	}
	for _, price := range []float64{*req.WritePrice, *req.ReadPrice} {
		if valid := price >= 0 && price <= maxPrice; !valid {
			return fmt.Errorf("%v is not a price: give dollars for a million requests, from 0 to %d", price, int(maxPrice))
		}
	}
	return nil
}

func emptyAnswer(req *tampv1.TopRequest) *tampv1.TopResponse {
	return &tampv1.TopResponse{Total: &tampv1.Load{}, Prefix: req.Prefix, Sort: req.Sort, WritePrice: req.GetWritePrice(), ReadPrice: req.GetReadPrice()}
}

// A Count is the load of each table in the shards that one node leads.
type Count struct {
	req    *tampv1.TopRequest
	shards []*tampv1.ShardLoad
	tables [][]usage.Table // For each of those.
}

// NewCount sums the replicas' readings.
func NewCount(req *tampv1.TopRequest, member string, replicas []*shard.Usage) *Count {
	c := &Count{req: req}
	for _, r := range replicas {
		if r.Term == 0 {
			continue
		}
		tables, sum := r.Sum(func(name string) bool { return strings.HasPrefix(name, req.Prefix) })
		s := &tampv1.ShardLoad{
			Shard: r.Shard, Leader: member, Term: r.Term, WindowMs: uint64(r.Window.Milliseconds()),
			Total: &tampv1.Load{}, ActiveTables: uint64(len(tables)), Overflowed: sum != usage.Counts{},
		}
		if req.Prefix != "" {
			sum = usage.Counts{} // It may be other tables'.
		}
		for i := range tables {
			sum.Add(&tables[i].Counts)
		}
		c.setRates(s.Total, &sum, s)
		c.shards, c.tables = append(c.shards, s), append(c.tables, tables)
	}
	return c
}

func (c *Count) setRates(l *tampv1.Load, counts *usage.Counts, s *tampv1.ShardLoad) {
	// What waited for a new leader commits in its first moments, and is no rate.
	seconds := max(1, float64(s.WindowMs)/1000)
	l.CommitsPerSecond, l.IngestedBytesPerSecond = counts.Commits/seconds, counts.IngestedBytes/seconds
	l.JobsPerSecond, l.MergedBytesPerSecond, l.BusySlots = counts.Jobs/seconds, counts.MergedBytes/seconds, counts.SlotSeconds/seconds
	l.UploadWritesPerSecond, l.MergeWritesPerSecond, l.ReadsPerSecond = counts.UploadWrites/seconds, counts.MergeWrites/seconds, counts.Reads/seconds
	setPrice(l, c.req)
}

func setPrice(l *tampv1.Load, req *tampv1.TopRequest) {
	writes := l.UploadWritesPerSecond + l.MergeWritesPerSecond + l.OwnWritesPerSecond
	l.DollarsPerMonth = (writes*req.GetWritePrice() + l.ReadsPerSecond*req.GetReadPrice()) / 1e6 * month.Seconds()
}

// Answer returns the first tables in an order. Their present state is yet to be filled in.
func (c *Count) Answer(order string) *tampv1.TopResponse {
	answer, limit, figure := emptyAnswer(c.req), int(c.req.Limit), Orders[order]
	answer.Shards = c.shards
	// Most tables are passed over at once, for coming after the last of a full list.
	var last *tampv1.TableLoad
	next := &tampv1.TableLoad{Load: &tampv1.Load{}}
	for i, s := range c.shards {
		add(answer.Total, s.Total)
		for _, t := range c.tables[i] {
			next.Name, next.Id, next.Shard = t.Name, uint64(t.ID), s.Shard
			if c.setRates(next.Load, &t.Counts, s); last != nil && compare(next, last, figure) > 0 {
				continue
			}
			answer.Tables, next = append(answer.Tables, next), &tampv1.TableLoad{Load: &tampv1.Load{}}
			if len(answer.Tables) == 2*limit {
				answer.Tables = first(answer.Tables, limit, figure)
				last = answer.Tables[limit-1]
			}
		}
	}
	answer.Tables = first(answer.Tables, limit, figure)
	return answer
}

func compare(a, b *tampv1.TableLoad, figure func(*tampv1.Load) float64) int {
	if order := cmp.Compare(figure(b.Load), figure(a.Load)); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Id, b.Id))
}

func first(tables []*tampv1.TableLoad, limit int, figure func(*tampv1.Load) float64) []*tampv1.TableLoad {
	slices.SortFunc(tables, func(a, b *tampv1.TableLoad) int { return compare(a, b, figure) })
	return tables[:min(len(tables), limit)]
}

func add(to, l *tampv1.Load) {
	to.CommitsPerSecond += l.GetCommitsPerSecond()
	to.IngestedBytesPerSecond += l.GetIngestedBytesPerSecond()
	to.JobsPerSecond += l.GetJobsPerSecond()
	to.MergedBytesPerSecond += l.GetMergedBytesPerSecond()
	to.BusySlots += l.GetBusySlots()
	to.UploadWritesPerSecond += l.GetUploadWritesPerSecond()
	to.MergeWritesPerSecond += l.GetMergeWritesPerSecond()
	to.ReadsPerSecond += l.GetReadsPerSecond()
	to.OwnWritesPerSecond += l.GetOwnWritesPerSecond()
	to.DollarsPerMonth += l.GetDollarsPerMonth()
}
