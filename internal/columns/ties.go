package columns

import (
	"cmp"
	"errors"
	"fmt"
)

// A window is at most a year.
const maxWindowSeconds = 366 * 24 * 3600

// Ties say which columns give each row its cell. A half of the cell that has none is the writer's choice.
type Ties struct {
	PartitionBy string `json:"partition_by,omitempty"`
	WindowBy    string `json:"window_by,omitempty"`
	// WindowSeconds is the length of a window, which is named by its start in Unix seconds.
	WindowSeconds int64 `json:"window_seconds,omitempty"`
}

// IsTied reports whether there is any tie.
func (t Ties) IsTied() bool { return t != Ties{} }

// Window returns the one that a time is in.
func (t Ties) Window(unixSeconds int64) int64 {
	return unixSeconds - (unixSeconds%t.WindowSeconds+t.WindowSeconds)%t.WindowSeconds
}

// Joined returns the ties of a cell that has some length, which is 0 unless it is a joined one.
func (t Ties) Joined(seconds int64) Ties {
	if t.WindowBy != "" {
		t.WindowSeconds = max(t.WindowSeconds, seconds)
	}
	return t
}

func (t Ties) check() error {
	if (t.WindowBy == "") != (t.WindowSeconds == 0) || t.WindowSeconds < 0 || t.WindowSeconds > maxWindowSeconds {
		return errors.New("window_by goes with window_seconds, which is from 1 to a year's")
	}
	return nil
}

func (t Ties) ties(name string) bool {
	return name != "" && (name == t.PartitionBy || name == t.WindowBy)
}

// CheckColumns refuses rows whose cells their columns cannot give.
func (t Ties) CheckColumns(rows *Schema) error {
	check := func(name, what, wanted string, fits func(*Field) bool) error {
		switch c := rows.Column(name); {
		case name == "":
		case c == nil:
			return fmt.Errorf("it lacks column %q, which gives each row its %s", name, what)
		case c.Kind != Leaf || !fits(c):
			return fmt.Errorf("column %q gives each row its %s, and is %s; cast it to %s", name, what, c.ArrowName(), wanted)
		}
		return nil
	}
	return cmp.Or(
		check(t.PartitionBy, "partition", "string, or an integer", func(c *Field) bool {
			bits, _ := c.Type.Integer()
			return bits > 0 || c.Type.Logical == "STRING"
		}),
		check(t.WindowBy, "window", "a timestamp, or a date", func(c *Field) bool {
			kind, _ := c.clock()
			return kind == "TIMESTAMP" || c.Type.Logical == "DATE"
		}))
}

// checkDeclaredTies is CheckColumns for those tied columns that the table has so far.
func (s *Schema) checkDeclaredTies() error {
	declared := s.Ties
	if s.Column(s.PartitionBy) == nil {
		declared.PartitionBy = ""
	}
	if s.Column(s.WindowBy) == nil {
		declared.WindowBy = ""
	}
	return declared.CheckColumns(s)
}
