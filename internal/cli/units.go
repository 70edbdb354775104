package cli

import (
	"bytes"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag such as 128MiB.
type byteSize uint64

func (s *byteSize) UnmarshalText(text []byte) error {
	// The library drops commas, so it would read one and a half, as much of the world writes it, as 15.
	if bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q has a comma, which could mark decimals or thousands; write a size such as 1.5GiB or 1500MiB", text)
	}
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n == 0 {
		return fmt.Errorf("%q is not a size such as 128MiB", text)
	}
	*s = byteSize(n)
	return nil
}

func (s byteSize) String() string { return humanize.IBytes(uint64(s)) }

// milliseconds is a flag such as 90s. The API reads zero as "not given", so zero is refused rather than ignored.
type milliseconds uint64

func (m *milliseconds) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if err != nil || d < time.Millisecond {
		return fmt.Errorf("%q is not a duration of 1ms or more, such as 30s, 10m or 1h", text)
	}
	*m = milliseconds(d.Milliseconds())
	return nil
}

func (m milliseconds) String() string { return (time.Duration(m) * time.Millisecond).String() }
