package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The safe defaults are rules that refuse what earlier releases let pass, and one that lets a key span files. New tables and clusters
// are marked as having them, and "tamp upgrade defaults" marks the others. From level 6 the refusals hold with or without a mark:
// see Table.safe_refusals. Only the spanning of keys is then left to it. See journal/safe-defaults.md.

var risen = registerRecord[wire.Risen]("risen", nil)

// noteRise follows each change that may have raised the level. No rewind takes that back.
func (ap *applier) noteRise(oldLevel uint32) {
	if oldLevel < wire.Level6 && ap.Level() >= wire.Level6 {
		risen.set(ap.parts, &wire.Risen{DemandsInputs: true})
	}
}

// demandsInputsHash reports whether a job's result must name its inputs.
func (ap *applier) demandsInputsHash() bool {
	return ap.HasSafeDefaults() || risen.get(ap.parts).GetDemandsInputs()
}

// HasSafeDefaults reports whether the cluster is marked.
func (ap *applier) HasSafeDefaults() bool { return ap.Settings().GetSafeDefaults() }

// FirstSettings returns the settings with which a cluster's shards start. A new cluster has the safe defaults.
// A restore and a clone stand in for an earlier cluster, and serve its workers, so they keep what that cluster had.
func FirstSettings(genesis *tampv1.Genesis) *tampv1.Settings {
	if genesis.GetLevel() < wire.Level5 || genesis.GetRestoredFrom() != "" || genesis.GetClonedFrom() != nil {
		return genesis.GetSettings()
	}
	return table.OverlayMessage(genesis.GetSettings(), &tampv1.Settings{SafeDefaults: true})
}

// startsSafe reports whether a table that is being created is marked. One that is restored or imported has readers already,
// so it stays as it was until the cluster changes over. After that, every table is marked, and none can be overlooked.
func (ap *applier) startsSafe(spec *tampv1.TableSpec, importName string) bool {
	if ap.Level() < wire.Level5 {
		return false
	}
	isCopy := spec.GetRestoring() != "" || importName != ""
	return !isCopy || spec.GetSafeDefaults() || ap.HasSafeDefaults() || table.IsUnsorted(spec)
}
