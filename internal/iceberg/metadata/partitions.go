package metadata

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Spec is the id of a partition spec. All have the identity of a tied partition, and they differ in what they make of a tied window.
type Spec int

// A cell has the first of Hourly to Yearly that contains its window, or else Timeless.
const (
	Timeless Spec = iota
	Hourly
	Daily
	Monthly
	Yearly
	Specs
)

var transforms = [Specs]string{Hourly: "hour", Daily: "day", Monthly: "month", Yearly: "year"}

const (
	firstPartitionID = 1000
	hourSeconds      = 3600
	daySeconds       = 24 * hourSeconds
	// Only windows from the year 1 to 9999 have a time partition.
	firstSecond, lastSecond = -62135596800, 253402300799
)

// A Cell is where a file's rows are.
type Cell struct {
	Partition string
	Window    int64
	// Seconds is the length of a tied window, or 0.
	Seconds int64
}

// CellOf returns a run's.
func (s *Shape) CellOf(run *tampv1.Run) Cell {
	cell := Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
	if s.window != nil {
		cell.Seconds = max(s.WindowSeconds, run.GetWindowSeconds())
	}
	return cell
}

// Last returns the last second of a tied window.
func (c Cell) Last() int64 { return c.Window + c.Seconds - 1 }

// SpecOf returns the spec of a cell's files.
func (s *Shape) SpecOf(c Cell) Spec {
	for spec := s.finestSpec(); spec < Specs && firstSecond <= c.Window && c.Window <= lastSecond; spec++ {
		if spec.Ordinal(c.Window) == spec.Ordinal(c.Last()) {
			return spec
		}
	}
	return Timeless
}

// finestSpec returns Specs if there is only Timeless.
func (s *Shape) finestSpec() Spec {
	switch {
	case s.window == nil:
		return Specs
	case s.window.Type.Logical == "DATE":
		return Daily
	}
	return Hourly
}

// DefaultSpec returns the one by which engines divide the rows that they write.
func (s *Shape) DefaultSpec() Spec {
	switch finest := s.finestSpec(); {
	case finest == Hourly && hourSeconds%s.WindowSeconds == 0:
		return Hourly
	case finest != Specs && daySeconds%s.WindowSeconds == 0:
		return Daily
	}
	return Timeless
}

// Ordinal returns how many of the spec's units lie between 1970 and a Unix second.
func (spec Spec) Ordinal(second int64) int64 {
	switch spec {
	case Hourly:
		return floorDivide(second, hourSeconds)
	case Daily:
		return floorDivide(second, daySeconds)
	case Monthly:
		year, month, _ := time.Unix(second, 0).UTC().Date()
		return int64(year-1970)*12 + int64(month-1)
	default:
		return int64(time.Unix(second, 0).UTC().Year() - 1970)
	}
}

func floorDivide(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

// A PartitionField is one of a spec's.
type PartitionField struct {
	SourceID  int32  `json:"source-id"`
	ID        int    `json:"field-id"`
	Name      string `json:"name"`
	Transform string `json:"transform"`
}

// PartitionFields returns a spec's.
func (s *Shape) PartitionFields(spec Spec) []PartitionField {
	fields := []PartitionField{}
	if s.partition != nil {
		fields = append(fields, PartitionField{s.partition.ID, firstPartitionID, s.partition.Name, "identity"})
	}
	if spec != Timeless {
		name := s.window.Name + "_" + transforms[spec]
		for s.Column(name) != nil {
			name += "_"
		}
		fields = append(fields, PartitionField{s.window.ID, firstPartitionID + int(spec), name, transforms[spec]})
	}
	return fields
}

// PartitionType returns "string", "int" or "long", or "" if partitions are not tied.
func (s *Shape) PartitionType() string {
	if s.partition == nil {
		return ""
	}
	return s.bounded[s.partition.Name].typ
}

// ComparePartitions orders them so that neighbours have near values. Those of integers differ in length.
func (s *Shape) ComparePartitions() func(a, b string) int {
	if typ := s.PartitionType(); typ == "" || typ == "string" {
		return strings.Compare
	}
	return func(a, b string) int {
		order := cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
		switch minusA, minusB := strings.HasPrefix(a, "-"), strings.HasPrefix(b, "-"); {
		case minusA != minusB:
			return strings.Compare(a, b) // A minus sorts before every digit.
		case minusA:
			return -order
		}
		return order
	}
}

// PartitionNumber returns the value of a partition that is tied to integers.
func PartitionNumber(partition string) int64 {
	n, _ := strconv.ParseInt(partition, 10, 64) // Writers and merges have checked it.
	return n
}

// PartitionValues returns a cell's, as JSON has them.
func (s *Shape) PartitionValues(spec Spec, c Cell) []any {
	values := make([]any, 0, 2)
	if typ := s.PartitionType(); typ == "string" {
		values = append(values, c.Partition)
	} else if typ != "" {
		values = append(values, PartitionNumber(c.Partition))
	}
	if spec == Daily {
		return append(values, time.Unix(c.Window, 0).UTC().Format(time.DateOnly))
	} else if spec != Timeless {
		return append(values, spec.Ordinal(c.Window))
	}
	return values
}

// AppendPartitionBound appends a tied partition as a manifest list has it.
func (s *Shape) AppendPartitionBound(to []byte, partition string) []byte {
	return s.bounded[s.partition.Name].appendBinary(to, s.partitionValue(partition), false)
}

func (s *Shape) partitionValue(partition string) string {
	if s.PartitionType() == "string" {
		return partition
	}
	return string(predicate.AppendInt(nil, PartitionNumber(partition)))
}

// Extent returns bounds of the tied columns, as a file's record has them, that hold for some partitions and Unix seconds.
func (s *Shape) Extent(leastPartition, mostPartition string, first, last int64) (packed []byte) {
	if c := s.partition; c != nil {
		packed = predicate.Bounds{
			Column: c.Name, Type: c.ValueType(), HasValues: true, Least: s.partitionValue(leastPartition), Most: s.partitionValue(mostPartition),
		}.Append(packed)
	}
	if c, limit := s.window, int64(math.MaxInt64/1_000_000-1); c != nil && -limit <= first && first <= last && last <= limit {
		least, most := first*1e6, (last+1)*1e6-1
		if c.Type.Logical == "DATE" {
			least, most = Daily.Ordinal(first), Daily.Ordinal(last)
		}
		packed = predicate.Bounds{
			Column: c.Name, Type: c.ValueType(), HasValues: true, Least: string(predicate.AppendInt(nil, least)), Most: string(predicate.AppendInt(nil, most)),
		}.Append(packed)
	}
	return packed
}
