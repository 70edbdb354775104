package cli

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/words"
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

// period is an argument such as 30d, 12h or off, in seconds.
type period uint64

const day = 24 * 3600

func (p *period) UnmarshalText(text []byte) error {
	days, inDays := strings.CutSuffix(string(text), "d")
	if n, err := strconv.ParseUint(days, 10, 18); inDays && err == nil && n > 0 {
		*p = period(n * day)
	} else if d, err := time.ParseDuration(string(text)); err == nil && d >= time.Second {
		*p = period(d / time.Second)
	} else if string(text) != "off" {
		return fmt.Errorf("%q is not a time of 1s or more, such as 12h or 30d, nor the word off", text)
	}
	return nil
}

func (p period) String() string { return words.Period(uint64(p)) }

// windowLength is an argument such as 1h, 1d or 0, in seconds.
type windowLength period

func (l *windowLength) UnmarshalText(text []byte) error {
	if string(text) == "0" || string(text) == "0s" {
		*l = 0
		return nil
	}
	if err := (*period)(l).UnmarshalText(text); err != nil || *l == 0 {
		return fmt.Errorf("%q is not a time of 1s or more, such as 1h or 1d, nor 0", text)
	}
	return nil
}
