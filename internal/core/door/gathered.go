package door

import "time"

// Gathered says that the calls received since the last Advance were read together, and had all arrived before a moment.
// If that moment ended a beat, they leave with that beat, and do not wait for the next.
func (d *Door) Gathered(arrivedBefore time.Duration) { d.pacer.Backdate(arrivedBefore) }
