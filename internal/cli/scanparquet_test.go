package cli

import (
	"encoding/json"
	"testing"
)

func TestARowIsPrintedAsAnyOtherJSON(t *testing.T) {
	row := map[string]any{
		"z": int64(-1), "a<\n": "é\"\\\x01\x7f\u2028<", "n": json.Number("1e-7"), "bytes": []byte{0xff}, "none": nil, "yes": true,
		"list": []any{map[string]any{"b": uint64(1 << 63), "a": []any{}}, map[string]any{}},
	}
	want, wantErr := appendJSON(nil, row)
	var encoder rowEncoder
	for range 2 {
		if got, err := encoder.line(row); err != nil || wantErr != nil || string(got) != string(want) {
			t.Errorf("got %s, %v; want %s, %v", got, err, want, wantErr)
		}
	}
}
