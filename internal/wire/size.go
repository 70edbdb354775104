package wire

const (
	// MaxMessageBytes bounds a gRPC message between members. Package transport sends a larger parcel in pieces.
	MaxMessageBytes = 16 << 20
	// MaxEntryBytes bounds the commands that a leader puts in one entry.
	MaxEntryBytes = 8 << 20
)
