package check

import (
	"slices"
	"time"
)

const (
	defaultStoreLease = 30 * time.Second
	// A cluster must serve again this long after its store is back.
	storeLeaseBackWithin = 5 * time.Second
)

// addOutagesOfTheStore counts as an outage the part of a store's absence that the store lease does not cover. The lease is
// renewed when a third of it has gone, so an absence of up to half its length must stop nothing.
func (c *Checker) addOutagesOfTheStore() {
	lease := defaultStoreLease
	if c.settings.StoreLeaseMs != nil {
		lease = time.Duration(c.settings.GetStoreLeaseMs()) * time.Millisecond
	}
	for _, f := range slices.Clone(c.faults) {
		if f.effect == Effect_EFFECT_WRONG_STORE || f.effect == Effect_EFFECT_NO_STORE {
			if f.effect == Effect_EFFECT_NO_STORE {
				f.sent += lease / 2
			}
			if lease != 0 && f.sent < f.received {
				f.effect, f.received = Effect_EFFECT_OUTAGE, max(f.received, f.received+storeLeaseBackWithin) // It may never have ended.
				f.ofStore = true
				c.faults = append(c.faults, f)
			}
		}
	}
}

// lastNewsOf returns by when a shard has heard that the store was wrong. One that is in an outage of its own meanwhile hears
// only before its next sweep. A fault that takes no time is that news itself.
func (c *Checker) lastNewsOf(wrong fault, shard uint32) time.Duration {
	const nextSweepWithin = 15 * time.Second
	if wrong.sent == wrong.received {
		return wrong.received
	}
	told := max(wrong.received, wrong.received+storeLeaseBackWithin) // It may never have ended.
	by := told
	for _, f := range c.faults {
		if f.effect == Effect_EFFECT_OUTAGE && !f.ofStore && f.affects(shard) && f.sent <= told && wrong.sent <= f.received {
			by = max(by, f.received, f.received+nextSweepWithin)
		}
	}
	return by
}

func (f fault) affects(shard uint32) bool { return f.shard == nil || *f.shard == shard }
