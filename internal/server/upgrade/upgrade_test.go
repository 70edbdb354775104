package upgrade

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var three = []*tampv1.Member{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2"}, {Id: 3, Name: "n3"}}

// A model takes a number of steps, and fails every later one.
type model struct {
	known, stored, inForce []uint32
	steps                  int
}

var errCrash = errors.New("crash")

func newModel(known ...uint32) *model {
	return &model{known: known, stored: []uint32{3, 3, 3}, inForce: []uint32{3, 3}, steps: 100}
}

func (m *model) step() error {
	m.steps--
	if m.steps < 0 {
		return errCrash
	}
	return nil
}

func (m *model) StoreLevel(_ context.Context, member uint64, level uint32) (*wire.MemberLevels, error) {
	if err := m.step(); err != nil {
		return nil, err
	}
	m.stored[member-1] = max(m.stored[member-1], level)
	return &wire.MemberLevels{Known: m.known[member-1], Stored: m.stored[member-1]}, m.step()
}

func (m *model) RaiseShards(_ context.Context, level uint32) error {
	for i := range m.inForce {
		if err := m.step(); err != nil {
			return err
		}
		m.inForce[i] = level
	}
	return nil
}

func (m *model) describe() string {
	var members []*tampv1.MemberStatus
	for i, member := range three {
		members = append(members, &tampv1.MemberStatus{Name: member.Name, Status: &tampv1.NodeStatus{KnownLevel: m.known[i], StoredLevel: m.stored[i]}})
	}
	return Describe(members, []*tampv1.ShardStatus{{Level: m.inForce[0]}, {Level: m.inForce[1]}, {}})
}

func TestFinishMayBeCutShortAtAnyStep(t *testing.T) {
	for steps := 0; ; steps++ {
		m := newModel(4, 4, 4)
		m.steps = steps
		if _, err := Finish(t.Context(), m, three); err == nil {
			return
		}
		if slices.Max(m.inForce) > slices.Min(m.stored) {
			t.Errorf("after %d steps the shards are at %v, and the folders at %v", steps, m.inForce, m.stored)
		}
		if text := m.describe(); strings.Contains(text, "any member may go back") != (slices.Max(m.stored) == 3) || !strings.Contains(text, "upgrade finish") {
			t.Errorf("with folders at %v, the status says %q", m.stored, text)
		}
		m.steps = 100
		if level, err := Finish(t.Context(), m, three); err != nil || level != 4 || slices.Min(m.inForce) != 4 || m.describe() != "" {
			t.Errorf("repeated after %d steps: level %d, %v, %q", steps, level, err, m.describe())
		}
	}
}

func TestOneOldMemberLeavesEveryFolderAsItIs(t *testing.T) {
	m := newModel(4, 4, 3)
	_, err := Finish(t.Context(), m, three)
	if !errors.Is(err, ErrNotReady) || !strings.Contains(err.Error(), "n3") || slices.Max(m.stored) != 3 || !strings.HasSuffix(m.describe(), "waits for n3") {
		t.Errorf("%v; folders at %v; %q", err, m.stored, m.describe())
	}
}

func TestAMemberThatCameBackEmptyWithTheOldReleaseIsNamed(t *testing.T) {
	m := &model{known: []uint32{4, 4, 3}, stored: []uint32{4, 4, 3}, inForce: []uint32{4, 4}}
	if text := m.describe(); !strings.Contains(text, "n3 knows only level 3") {
		t.Errorf("the status says %q", text)
	}
}
