package takeover

import "testing"

func FuzzParsePoint(f *testing.F) {
	for _, text := range []string{
		"00000000000000a1-latest", "00000000000000a1-at-1767366245000", "00000000000000a1-20260102T150405.000Z",
		"00000000000000b2-00000000000000a1-20260102T150405.000Z",
	} {
		if p, err := parsePoint(text); err != nil || p.String() != text {
			f.Fatalf("%s reads as %v, with error %v", text, p, err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := parsePoint(text); err == nil && text != "" && p.String() != text {
			t.Errorf("%q reads as %v", text, p)
		}
	})
}
