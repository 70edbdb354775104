package wire

// The levels whose entries and snapshots have these messages.
const (
	BaseLevel = 1
	Level2    = 2
)
