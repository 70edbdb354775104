package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// remove deletes a key from a window, or with no key drops the window. It returns the refusal's reason, or "".
func (c *backedUp) remove(key string, window int64, laterRowsToo bool) string {
	cells, info := &tampv1.Cells{MinWindow: &window, MaxWindow: &window}, c.Reader().Table("t").Info()
	if key == "" {
		return c.alterT(&tampv1.AlterTableRequest{Id: info.Id, Revision: info.Revision, Drop: cells, LaterRowsToo: laterRowsToo}).GetRefusal().GetReason()
	}
	c.calls++
	return c.do(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: rules.MaxShards, LastDeletion: info.LastDeletion, LaterRowsToo: laterRowsToo,
		Filter:   &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: []byte(key), MaxKey: []byte(key)}}},
		Deletion: &tampv1.Deletion{Request: c.calls, Cells: cells, Description: "key " + key},
	}}}).GetRefusal().GetReason()
}

func TestTheRepeatOfALostRemovalNeedsConsentOnceAWriterHasGoneOn(t *testing.T) {
	recoveries := map[string]func(t *testing.T, c *backedUp, past *Catalog){
		"a rewind": func(t *testing.T, c *backedUp, past *Catalog) { c.rewindTo(t, past) },
		"a takeover": func(t *testing.T, c *backedUp, past *Catalog) {
			past.applier.inherit(c.Catalog)
			c.Catalog = reloaded(t, past)
		},
	}
	for name, recovery := range recoveries {
		for _, key := range []string{"u1", ""} {
			t.Run(fmt.Sprintf("%s, and the key %q", name, key), func(t *testing.T) {
				// The removals are of the windows 0 and 1, and writers commit to 0.
				recovered := func(writes bool) *backedUp {
					c := newBackedUp()
					c.do(c.beginIngest(1))
					past := reloaded(t, c.Catalog)
					if refusal := c.remove(key, 0, false) + c.remove(key, 1, false); refusal != "" {
						t.Fatal(refusal)
					}
					recovery(t, c, past)
					if c.alterT(&tampv1.AlterTableRequest{DeletingPaused: new(true)}); writes {
						c.do(c.beginIngest(1))
					}
					return c
				}
				allowed := func(when, refusal string) {
					t.Helper()
					if refusal != "" {
						t.Errorf("%s: %s", when, refusal)
					}
				}
				c := recovered(true)
				if refusal := c.remove(key, 0, false); !strings.Contains(refusal, "--later-rows-too") {
					t.Errorf("the repeat would take a later row, and its refusal is %q", refusal)
				}
				allowed("in cells with no later write", c.remove(key, 1, false))
				allowed("for another key", c.remove("u2", 0, false))
				allowed("with consent", c.remove(key, 0, true))

				c = recovered(false)
				allowed("before the writers go on", c.remove(key, 0, false))
				c.do(c.beginIngest(1))
				allowed("after it has been repeated", c.remove(key, 0, false))

				c = recovered(true)
				c.alterT(&tampv1.AlterTableRequest{DeletingPaused: new(false)})
				allowed("after the recovery's end", c.remove(key, 0, false))
			})
		}
	}
}

// The drop never reached the store, and the disks are gone, so the restored shard knows nothing of it.
func TestKnownBugTheRepeatOfADropThatARestoreNeverSawTakesLaterRows(t *testing.T) {
	lost := newBackedUp()
	lost.do(lost.beginIngest(1))
	restored := &backedUp{Catalog: reloaded(t, lost.Catalog)}
	lost.remove("", 0, false)
	restored.do(restored.beginIngest(1))
	var wrong error
	if restored.remove("", 0, false) == "" && restored.Reader().Table("t").Info().Rows == 0 {
		wrong = errors.New("the repeat has taken a row that was written after the drop")
	}
	known.Bug(t, wrong)
}
