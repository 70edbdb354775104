package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// searchResults is one more than the dashboard shows, so that it can tell when there are more.
const searchResults = 21

type match struct {
	// rank is 0 for the exact name, 1 for it in another case, 2 for a name that starts with it, and 3 for the others.
	rank  int
	name  string
	table *tampv1.Table
}

func compareMatches(a, b match) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(len(a.name), len(b.name)), cmp.Compare(a.name, b.name))
}

// matchOf takes the search as it was typed, and as folded. It reports false for a name that does not hold it.
func matchOf(name, typed, folded string) (match, bool) {
	lower := strings.ToLower(name)
	switch at := strings.Index(lower, folded); {
	case at < 0:
		return match{}, false
	case name == typed:
		return match{rank: 0, name: name}, true
	case lower == folded:
		return match{rank: 1, name: name}, true
	case at == 0:
		return match{rank: 2, name: name}, true
	}
	return match{rank: 3, name: name}, true
}

// searchTables sends a shard's best matches, best first.
func (s *Service) searchTables(ctx context.Context, shard uint32, req *tampv1.ListTablesRequest, send func(*tampv1.ListTablesResponse) error) error {
	folded := strings.ToLower(strings.TrimSpace(req.Search))
	var best []match
	var described catalog.Descriptions
	var after uint64
	for seen := tablesPerVisit; seen == tablesPerVisit; {
		seen = 0
		err := s.walkTables(ctx, shard, func(c *catalog.Reader) {
			for t := range c.TablesUnder(req.Prefix, catalog.TableID(after)) {
				name := t.Spec().GetName()
				if m, ok := matchOf(name, req.Search, folded); ok && !t.Dropped() && strings.HasPrefix(name, req.Prefix) {
					if at, _ := slices.BinarySearchFunc(best, m, compareMatches); at < searchResults {
						m.table = described.Add(t, t.Status())
						best = slices.Insert(best[:min(len(best), searchResults-1)], at, m)
					}
				}
				seen, after = seen+1, uint64(t.ID())
				if seen == tablesPerVisit {
					break
				}
			}
		})
		if err != nil {
			return err
		}
	}
	if len(best) == 0 {
		return nil
	}
	described.Finish()
	found := &tampv1.ListTablesResponse{}
	for _, m := range best {
		found.Tables = append(found.Tables, m.table)
	}
	return send(found)
}
