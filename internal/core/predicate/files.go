package predicate

import (
	"math"
	"strconv"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Cell says where rows are.
type Cell struct {
	Partition string
	// If windows are tied to a column, every row's time lies in the Unix seconds from First to Last, both included.
	First, Last int64
}

// A File is what the catalog knows of one.
type File struct {
	Cell
	MinKey, MaxKey, Bounds string
}

// MayMatch is false only if no row of the file meets the condition.
func MayMatch(c *tampv1.Condition, f *File) bool {
	return Holds(c, func(test *tampv1.Condition) bool {
		return f.mayPass(test) && f.keysMayPass(test) && f.boundsMayPass(test)
	})
}

// MayShow is false only if a reader that keeps the rows which meet the condition gets the same ones without the file.
// Where the newest row wins, a file also hides older rows. So there it goes only by what it shares with those: cells and keys.
func MayShow(c *tampv1.Condition, f *File, newestWins bool) bool {
	if !newestWins {
		return MayMatch(c, f)
	}
	return Holds(c, func(test *tampv1.Condition) bool {
		return f.mayPass(test) && (test.GetKeyLayout() == "" || f.keysMayPass(test) && f.boundsMayPass(test))
	})
}

// Holds reports whether a condition is met if its tests come out as passes says.
func Holds(c *tampv1.Condition, passes func(test *tampv1.Condition) bool) bool {
	parts, all := partsOf(c)
	if len(parts) == 0 {
		return passes(c)
	}
	for _, part := range parts {
		if Holds(part, passes) != all {
			return !all
		}
	}
	return all
}

// anyPasses reports whether a value from least to most does.
func anyPasses[V string | []byte](test *tampv1.Condition, least, most V) bool {
	below := edgesUpTo(test, least)
	return below%2 == 1 || below < len(test.GetEdges()) && string(test.Edges[below]) <= string(most)
}

func (c Cell) mayPass(test *tampv1.Condition) bool {
	return partitionMayPass(test, c.Partition) && timesMayPass(test, c.First, c.Last)
}

func partitionMayPass(test *tampv1.Condition, partition string) bool {
	if !test.GetIsPartition() {
		return true
	}
	if TypeOf(test).Kind == Bytes {
		return anyPasses(test, partition, partition)
	}
	var space [9]byte
	if strings.HasPrefix(partition, "-") {
		n, err := strconv.ParseInt(partition, 10, 64)
		return err != nil || Passes(test, AppendInt(space[:0], n))
	}
	n, err := strconv.ParseUint(partition, 10, 64)
	return err != nil || Passes(test, AppendUint(space[:0], n))
}

const secondsPerDay = 24 * 60 * 60

func timesMayPass(test *tampv1.Condition, first, last int64) bool {
	if !test.GetIsWindow() {
		return true
	}
	var leastSpace, mostSpace [9]byte
	if TypeOf(test).Kind == Date {
		return anyPasses(test, AppendInt(leastSpace[:0], dayOf(first)), AppendInt(mostSpace[:0], dayOf(last)))
	}
	// An end that 64 bits cannot count moves outwards.
	perSecond := int64(math.Pow10(int(min(test.GetScale(), 9))))
	limit := math.MaxInt64/perSecond - 1
	least, most := leastSpace[:0], append(mostSpace[:0], 0xff)
	if first >= -limit {
		least = AppendInt(least, min(first, limit)*perSecond)
	}
	if last <= limit {
		most = AppendInt(most[:0], (max(last, -limit)+1)*perSecond-1)
	}
	return anyPasses(test, least, most)
}

func dayOf(second int64) int64 {
	if second < 0 {
		return (second+1)/secondsPerDay - 1
	}
	return second / secondsPerDay
}

func (f *File) boundsMayPass(test *tampv1.Condition) bool {
	b, ok := BoundsOf(f.Bounds, test.GetColumn())
	switch {
	// Readers disagree on how a NaN compares.
	case !ok, b.HasNaN, b.Nulls > 0 && test.GetNull():
		return true
	case !b.HasValues:
		return false
	case b.Type != TypeOf(test), anyPasses(test, b.Least, b.Most):
		return true
	}
	next := edgesUpTo(test, b.Most)
	return b.MostIsCut && next < len(test.GetEdges()) && strings.HasPrefix(string(test.Edges[next]), b.Most)
}
