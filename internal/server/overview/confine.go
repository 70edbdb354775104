package overview

import (
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const withheld = "the cause is shown only to a credential that covers all tables"

// Confine takes out of a member's status whatever could name a table, a worker or a format outside a prefix.
// The members' health and the cluster's totals stay. Apply it before Join, so that no warning is made from the rest.
func Confine(node *tampv1.NodeStatus, prefix string) {
	if node == nil || prefix == "" {
		return
	}
	node.History = nil
	isOthers := func(b *tampv1.Backlog) bool { return !strings.HasPrefix(b.Pool, prefix) }
	for _, shard := range slices.Concat(node.Shards, node.Moving) {
		shard.ReadyFormats, shard.Ready = nil, nil
		for _, b := range node.GetDetail().GetBacklogs() {
			if b.Shard == shard.Shard && b.Ready && !isOthers(b) {
				shard.ReadyFormats = append(shard.ReadyFormats, b.Format)
			}
		}
		shard.UnreadableTables = slices.DeleteFunc(slices.Clone(shard.UnreadableTables), func(t *tampv1.UnreadableTable) bool { return !strings.HasPrefix(t.Name, prefix) })
		shard.Unmended, _, _ = strings.Cut(shard.Unmended, ":")
		if chain := shard.Chain; chain.GetTrouble() != "" || len(chain.GetFaults()) > 0 {
			chain.Trouble, chain.Faults = withheld, nil
		}
		if shard.Chain.GetHeldUp() != "" {
			shard.Chain.HeldUp = withheld
		}
		if shard.Chain.GetWritesWait() != "" {
			shard.Chain.WritesWait = "writes wait for the store, and " + withheld
		}
		if shard.Chain.GetLeftFor() != "" {
			shard.Chain.LeftFor = withheld
		}
		for _, text := range []*string{&shard.Throttled, &shard.BackupFailure, &shard.PacksKeptBy} {
			if *text != "" {
				*text = withheld
			}
		}
	}
	if d := node.Detail; d != nil {
		d.Backlogs = slices.DeleteFunc(d.Backlogs, isOthers)
		for _, f := range d.GetDiagnosis().GetFindings() {
			f.Text = catalog.ConfineKeeper(f.Text, prefix)
		}
		d.DeepCells = slices.DeleteFunc(d.DeepCells, func(c *tampv1.DeepCell) bool { return !strings.HasPrefix(c.Table, prefix) })
		d.HeldBackTables = slices.DeleteFunc(d.HeldBackTables, func(t *tampv1.HeldBackTable) bool { return !strings.HasPrefix(t.Table, prefix) })
		d.WorstTables = slices.DeleteFunc(d.WorstTables, func(t *tampv1.Table) bool { return !strings.HasPrefix(t.GetSpec().GetName(), prefix) })
		d.Workers = slices.DeleteFunc(d.Workers, func(w *tampv1.Worker) bool {
			return !strings.HasPrefix(w.Tables, prefix) && !strings.HasPrefix(prefix, w.Tables)
		})
	}
}

// ConfineHistory keeps only the events that are about members.
func ConfineHistory(history *tampv1.History, placement *tampv1.Placement) {
	history.Events = slices.DeleteFunc(history.Events, func(e *tampv1.Event) bool {
		aboutMember := slices.ContainsFunc(placement.Members, func(m *tampv1.Member) bool { return strings.HasPrefix(e.Text, m.Name+" is ") })
		return e.Kind != tampv1.EventKind_EVENT_KIND_CHANGE && !aboutMember
	})
}
